//! Builds an element tree from the events of quick-xml, within limits and without a DTD.

use std::borrow::Cow;

use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::{NamespaceResolver, ResolveResult};
use quick_xml::{NsReader, XmlVersion};

use crate::ParseError;
use crate::element::{
    Element, NAMESPACE_ATTRIBUTE, SCHEMA_INSTANCE_NAMESPACE, find_invalid_character,
    trim_white_space,
};
use crate::mixed_content::{allows_mixed_content, wrap_text_runs};

const MAX_DEPTH: usize = 40;
/// A node takes about [`NODE_BYTES`] of memory, without its text.
pub(crate) const MAX_NODE_COUNT: usize = 2_000_000;
pub(crate) const NODE_BYTES: usize = size_of::<Element>();
/// A vector that grows needs its memory twice.
const MAX_CHILD_COUNT: usize = 50_000;
/// A run of text takes an element with a vector of attributes.
const TEXT_RUN_NODE_COUNT: usize = 4;
/// No element may be in these, since elements are written without prefixes.
const RESERVED_NAMESPACES: [&str; 2] = [
    "http://www.w3.org/XML/1998/namespace",
    "http://www.w3.org/2000/xmlns/",
];

/// What a source may contain.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    max_node_count: usize,
    max_attribute_count: usize,
    max_name_bytes: usize,
    /// Before its references are resolved.
    max_namespace_bytes: usize,
    /// Whether an attribute that repeats another's expanded name is dropped, and no error.
    drops_duplicates: bool,
}

impl Limits {
    /// For a bank's message. Every release reads supplementary data that is written within these.
    pub const MESSAGE: Self = Self {
        max_node_count: MAX_NODE_COUNT,
        max_attribute_count: 32,
        max_name_bytes: 256,
        max_namespace_bytes: 256,
        drops_duplicates: false,
    };
    /// For the supplementary data on the chain. Release 0.5.0 wrote a declaration for each attribute and for
    /// the element, and up to six bytes for each of a namespace.
    pub const DETAILS: Self = Self {
        max_node_count: 16_384,
        max_attribute_count: 2 * Self::MESSAGE.max_attribute_count + 1,
        max_name_bytes: usize::MAX,
        max_namespace_bytes: 6 * Self::MESSAGE.max_namespace_bytes,
        drops_duplicates: true,
    };
}

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Accepts the ASCII subset of XML's names, which holds all of ISO 20022.
fn check_name<'a>(name: &'a str, limits: &Limits) -> Result<&'a str> {
    if name.len() > limits.max_name_bytes {
        return Err(format!("a name has more than {} bytes", limits.max_name_bytes).into());
    }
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

fn decode_namespace(namespace: &str, limits: &Limits) -> Result<String> {
    let limit = limits.max_namespace_bytes;
    if namespace.len() > limit {
        return Err(format!("a namespace has more than {limit} bytes").into());
    }
    let decoded = quick_xml::escape::unescape(namespace)?;
    check_characters(&decoded).map(|()| decoded.into_owned())
}

fn declare_prefix(element: &mut Element, prefix: &str, namespace: &str) {
    let declaration = format!("{NAMESPACE_ATTRIBUTE}:{prefix}");
    if element.get_attribute(&declaration).is_none() {
        (element.attributes).push((declaration.into(), namespace.to_owned()));
    }
}

/// An attribute that declares no namespace.
struct Attribute {
    /// With its prefix.
    key: String,
    namespace: String,
    value: String,
}

impl Attribute {
    fn get_expanded_name(&self) -> (&str, &str) {
        let name = self
            .key
            .split_once(':')
            .map_or(&*self.key, |(_, name)| name);
        (&self.namespace, name)
    }
}

fn read_attributes(
    start: &BytesStart<'_>,
    resolver: &NamespaceResolver,
    limits: &Limits,
) -> Result<Vec<Attribute>> {
    let (mut attributes, limit) = (Vec::<Attribute>::new(), limits.max_attribute_count);
    for (index, attribute) in start.attributes().enumerate() {
        let attribute = attribute?;
        if index >= limit {
            return Err(format!("an element has more than {limit} attributes").into());
        }
        if attribute.key.as_namespace_binding().is_some() {
            continue;
        }
        let (namespace, name) = resolver.resolve_attribute(attribute.key);
        check_name(name.into_inner(), limits)?;
        if let Some(prefix) = attribute.key.prefix() {
            check_name(prefix.into_inner(), limits)?;
        }
        let attribute = Attribute {
            key: attribute.key.0.to_owned(),
            namespace: decode_namespace(get_namespace(namespace)?, limits)?,
            value: (attribute.normalized_value(XmlVersion::Implicit1_0)?).into_owned(),
        };
        check_characters(&attribute.value)?;
        if attribute.key.contains(':') {
            check_binding(&attribute.key, &attribute.namespace)?;
        }
        if (attributes.iter())
            .all(|other| other.get_expanded_name() != attribute.get_expanded_name())
        {
            attributes.push(attribute);
        } else if !limits.drops_duplicates {
            let key = attribute.key;
            return Err(
                format!("the attribute {key:.40?} repeats another of its namespace").into(),
            );
        }
    }
    Ok(attributes)
}

/// Fails unless the prefix of `name` can be declared for `namespace`.
fn check_binding(name: &str, namespace: &str) -> Result<()> {
    match name.starts_with("xml:")
        || !namespace.is_empty() && !RESERVED_NAMESPACES.contains(&namespace)
    {
        true => Ok(()),
        false => Err(format!("the prefix of {name:.40?} has a reserved namespace").into()),
    }
}

struct OpenElement {
    element: Element,
    /// The index in [`TreeBuilder::namespaces`].
    namespace_index: usize,
    /// If it may have mixed content, the bytes of its text before each child.
    text_offsets: Option<Vec<usize>>,
}

struct TreeBuilder {
    limits: Limits,
    open_elements: Vec<OpenElement>,
    namespaces: Vec<String>,
    root: Option<Element>,
    node_count: usize,
}

impl TreeBuilder {
    /// Returns whether the next element is content of `SplmtryData/Envlp`.
    fn is_in_supplement(&self) -> bool {
        (self.open_elements.windows(2))
            .any(|pair| pair[0].element.name == "SplmtryData" && pair[1].element.name == "Envlp")
    }

    fn open_element(&mut self, start: &BytesStart<'_>, resolver: &NamespaceResolver) -> Result<()> {
        if self.root.is_some() {
            return Err("there is a second root element".into());
        }
        if self.open_elements.len() >= MAX_DEPTH {
            return Err(format!("elements are nested deeper than {MAX_DEPTH}").into());
        }
        let (namespace, name) = resolver.resolve_element(start.name());
        let (namespace, limits) = (get_namespace(namespace)?, &self.limits);
        let mut element = Element {
            name: check_name(name.into_inner(), limits)?.into(),
            ..Element::default()
        };
        match self.open_elements.last() {
            Some(parent) if parent.element.children.len() >= MAX_CHILD_COUNT => {
                return Err(format!("an element has more than {MAX_CHILD_COUNT} children").into());
            }
            Some(parent) => self.namespaces.truncate(parent.namespace_index + 1),
            None => {}
        }
        if self
            .namespaces
            .last()
            .is_none_or(|parent| parent != namespace)
        {
            let decoded = decode_namespace(namespace, limits)?;
            if RESERVED_NAMESPACES.contains(&&*decoded) {
                return Err(format!("an element is in the reserved namespace {decoded}").into());
            }
            element = element.with_attribute(NAMESPACE_ATTRIBUTE, decoded);
            self.namespaces.push(namespace.to_owned());
        }
        let namespace_index = self.namespaces.len() - 1;
        for attribute in read_attributes(start, resolver, limits)? {
            // The others, such as `schemaLocation` and `type`, name what the creditor's validator may lack.
            if let (SCHEMA_INSTANCE_NAMESPACE, name) = attribute.get_expanded_name()
                && !(name == "nil" && self.is_in_supplement())
            {
                continue;
            }
            if let Some((prefix, _)) = attribute.key.split_once(':') {
                declare_prefix(&mut element, prefix, &attribute.namespace);
            }
            (element.attributes).push((attribute.key.into(), attribute.value));
        }
        element.attributes.shrink_to_fit();
        // A namespace is copied to each element that uses it, so its length counts.
        let count_nodes =
            |(key, value): &(Cow<'_, str>, String)| match key.starts_with(NAMESPACE_ATTRIBUTE) {
                true => 1 + (value.len() + key.len()) / (NODE_BYTES / 2),
                false => 1,
            };
        self.add_nodes(1 + element.attributes.iter().map(count_nodes).sum::<usize>())?;
        let may_be_mixed = allows_mixed_content(&element.name) && self.is_in_supplement();
        self.open_elements.push(OpenElement {
            element,
            namespace_index,
            text_offsets: may_be_mixed.then(Vec::new),
        });
        Ok(())
    }

    fn add_nodes(&mut self, count: usize) -> Result<()> {
        self.node_count += count;
        match self.limits.max_node_count {
            limit if self.node_count > limit => {
                Err(format!("there are more than {limit} elements and attributes").into())
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `text` is white space that cannot be part of a value.
    fn is_indentation(&self, text: &str) -> bool {
        (self.open_elements.last())
            .is_none_or(|open| !open.element.children.is_empty() && open.text_offsets.is_none())
            && trim_white_space(text).is_empty()
    }

    fn append_text(&mut self, text: &str) -> Result<()> {
        let open =
            (self.open_elements.last_mut()).ok_or("there is text outside the root element")?;
        open.element.text.push_str(text);
        Ok(())
    }

    fn close_element(&mut self) -> Result<()> {
        let OpenElement {
            mut element,
            text_offsets,
            ..
        } = self
            .open_elements
            .pop()
            .ok_or("an end tag has no start tag")?;
        if !element.children.is_empty() && trim_white_space(&element.text).is_empty() {
            element.text = Default::default();
        }
        check_characters(&element.text)?;
        if let Some(offsets) = text_offsets.filter(|offsets| !offsets.is_empty())
            && !element.text.is_empty()
        {
            self.add_nodes(TEXT_RUN_NODE_COUNT * (offsets.len() + 1))?;
            wrap_text_runs(&mut element, &offsets);
        }
        element.children.shrink_to_fit();
        match self.open_elements.last_mut() {
            Some(parent) => {
                if let Some(offsets) = &mut parent.text_offsets {
                    offsets.push(parent.element.text.len());
                }
                parent.element.children.push(element)
            }
            None => self.root = Some(element),
        }
        Ok(())
    }
}

fn build_tree(reader: &mut NsReader<&[u8]>, is_ascii: bool, limits: Limits) -> Result<Element> {
    let mut builder = TreeBuilder {
        limits,
        open_elements: Vec::new(),
        namespaces: Vec::new(),
        root: None,
        node_count: 0,
    };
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
pub(crate) fn parse_xml(bytes: &[u8], limits: Limits) -> std::result::Result<Element, ParseError> {
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(bytes);
    if has_errors {
        return Err(ParseError(format!(
            "the input is not valid {}",
            encoding.name()
        )));
    }
    let mut reader = NsReader::from_str(&text);
    build_tree(&mut reader, text.is_ascii(), limits).map_err(|error| {
        let read_bytes = text.bytes().take(reader.buffer_position() as usize);
        let line = 1 + read_bytes.filter(|byte| *byte == b'\n').count();
        ParseError(format!("invalid XML in line {line}: {error}"))
    })
}
