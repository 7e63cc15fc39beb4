//! Builds an element tree from the events of quick-xml, within limits and without a DTD.

use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::{NamespaceResolver, ResolveResult};
use quick_xml::{NsReader, XmlVersion};

use crate::ParseError;
use crate::element::{Element, NAMESPACE_ATTRIBUTE, find_invalid_character, trim_white_space};

const MAX_DEPTH: usize = 40;
const MAX_NODE_COUNT: usize = 1_000_000;
const MAX_ATTRIBUTE_COUNT: usize = 32;
const MAX_NAMESPACE_BYTES: usize = 256;
/// Its attributes, such as `schemaLocation`, are hints for validators and no values.
const SCHEMA_INSTANCE_NAMESPACE: &str = "http://www.w3.org/2001/XMLSchema-instance";

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Accepts the ASCII subset of XML's names, which holds all of ISO 20022.
fn check_name(name: &str) -> Result<&str> {
    let is_valid = name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_')
        && (name.bytes())
            .all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | b'.'));
    match is_valid {
        true => Ok(name),
        false => Err(format!("{name:.40?} is not an XML name of ASCII characters").into()),
    }
}

fn check_characters(text: &str) -> Result<()> {
    match find_invalid_character(text) {
        Some(character) => Err(format!("XML does not allow the character {character:?}").into()),
        None => Ok(()),
    }
}

fn get_namespace(result: ResolveResult<'_>) -> Result<&str> {
    match result {
        ResolveResult::Bound(namespace) => Ok(namespace.0),
        ResolveResult::Unbound => Ok(""),
        ResolveResult::Unknown(prefix) => {
            Err(format!("the prefix {prefix:.40?} is not declared").into())
        }
    }
}

fn decode_namespace(namespace: &str) -> Result<String> {
    if namespace.len() > MAX_NAMESPACE_BYTES {
        return Err(format!("a namespace has more than {MAX_NAMESPACE_BYTES} bytes").into());
    }
    let decoded = quick_xml::escape::unescape(namespace)?;
    check_characters(&decoded).map(|()| decoded.into_owned())
}

#[derive(Default)]
struct TreeBuilder {
    /// Each open element, with the index of its namespace in `namespaces`.
    open_elements: Vec<(Element, usize)>,
    namespaces: Vec<String>,
    root: Option<Element>,
    node_count: usize,
}

impl TreeBuilder {
    fn open_element(&mut self, start: &BytesStart<'_>, resolver: &NamespaceResolver) -> Result<()> {
        if self.root.is_some() {
            return Err("there is a second root element".into());
        }
        if self.open_elements.len() >= MAX_DEPTH {
            return Err(format!("elements are nested deeper than {MAX_DEPTH}").into());
        }
        let (namespace, name) = resolver.resolve_element(start.name());
        let namespace = get_namespace(namespace)?;
        let mut element = Element {
            name: check_name(name.into_inner())?.into(),
            ..Element::default()
        };
        let namespace_index = match self.open_elements.last() {
            Some(&(_, index)) if self.namespaces[index] == namespace => index,
            _ => {
                element = element.with_attribute(NAMESPACE_ATTRIBUTE, decode_namespace(namespace)?);
                self.namespaces.push(namespace.to_owned());
                self.namespaces.len() - 1
            }
        };
        for (index, attribute) in start.attributes().enumerate() {
            let attribute = attribute?;
            if index >= MAX_ATTRIBUTE_COUNT {
                return Err(
                    format!("an element has more than {MAX_ATTRIBUTE_COUNT} attributes").into(),
                );
            }
            if attribute.key.as_namespace_binding().is_some() {
                continue;
            }
            let (namespace, name) = resolver.resolve_attribute(attribute.key);
            let namespace = get_namespace(namespace)?;
            if namespace == SCHEMA_INSTANCE_NAMESPACE {
                continue;
            }
            check_name(name.into_inner())?;
            if let Some(prefix) = attribute.key.prefix() {
                let declaration =
                    format!("{NAMESPACE_ATTRIBUTE}:{}", check_name(prefix.into_inner())?);
                if element.get_attribute(&declaration).is_none() {
                    (element.attributes).push((declaration.into(), decode_namespace(namespace)?));
                }
            }
            let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
            check_characters(&value)?;
            (element.attributes).push((attribute.key.0.to_owned().into(), value.into_owned()));
        }
        self.node_count += 1 + element.attributes.len();
        if self.node_count > MAX_NODE_COUNT {
            return Err(
                format!("there are more than {MAX_NODE_COUNT} elements and attributes").into(),
            );
        }
        self.open_elements.push((element, namespace_index));
        Ok(())
    }

    /// Returns whether `text` is white space that cannot be part of a value.
    fn is_indentation(&self, text: &str) -> bool {
        (self.open_elements.last()).is_none_or(|(element, _)| !element.children.is_empty())
            && trim_white_space(text).is_empty()
    }

    fn append_text(&mut self, text: &str) -> Result<()> {
        let (element, _) =
            (self.open_elements.last_mut()).ok_or("there is text outside the root element")?;
        element.text.push_str(text);
        Ok(())
    }

    fn close_element(&mut self) -> Result<()> {
        let (mut element, _) = self
            .open_elements
            .pop()
            .ok_or("an end tag has no start tag")?;
        if !element.children.is_empty() && trim_white_space(&element.text).is_empty() {
            element.text = Default::default();
        }
        check_characters(&element.text)?;
        match self.open_elements.last_mut() {
            Some((parent, _)) => parent.children.push(element),
            None => self.root = Some(element),
        }
        Ok(())
    }
}

fn build_tree(reader: &mut NsReader<&[u8]>, is_ascii: bool) -> Result<Element> {
    let mut builder = TreeBuilder::default();
    loop {
        match reader.read_event()? {
            Event::Start(start) => builder.open_element(&start, reader.resolver())?,
            Event::Empty(start) => {
                builder.open_element(&start, reader.resolver())?;
                builder.close_element()?;
            }
            Event::End(_) => builder.close_element()?,
            Event::Text(text) if builder.is_indentation(&text) => {}
            Event::Text(text) => builder.append_text(&text.xml10_content())?,
            Event::CData(text) => builder.append_text(&text.xml10_content())?,
            Event::GeneralRef(reference) => match reference.resolve_char_ref()? {
                Some(character) => builder.append_text(character.encode_utf8(&mut [0; 4]))?,
                None => {
                    builder.append_text(resolve_xml_entity(&reference).ok_or_else(|| {
                        format!("the entity {:.40?} is not predefined", &*reference)
                    })?)?
                }
            },
            Event::Decl(declaration) => {
                if let Some(encoding) = declaration.encoding().transpose()?
                    && !is_ascii
                    && !encoding.to_ascii_uppercase().starts_with("UTF")
                {
                    return Err(format!(
                        "the encoding is {encoding:.40?}, expected UTF-8 or UTF-16"
                    )
                    .into());
                }
            }
            Event::DocType(_) => return Err("a DTD is not allowed".into()),
            Event::Comment(_) | Event::PI(_) => {}
            Event::Eof => {
                return Ok(builder
                    .root
                    .ok_or("the input ends without a complete root element")?);
            }
        }
    }
}

/// Returns the root element of UTF-8, or of UTF-16 with a byte order mark.
pub(crate) fn parse_xml(bytes: &[u8]) -> std::result::Result<Element, ParseError> {
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(bytes);
    if has_errors {
        return Err(ParseError(format!(
            "the input is not valid {}",
            encoding.name()
        )));
    }
    let mut reader = NsReader::from_str(&text);
    build_tree(&mut reader, text.is_ascii()).map_err(|error| {
        let read_bytes = text.bytes().take(reader.buffer_position() as usize);
        let line = 1 + read_bytes.filter(|byte| *byte == b'\n').count();
        ParseError(format!("invalid XML in line {line}: {error}"))
    })
}
