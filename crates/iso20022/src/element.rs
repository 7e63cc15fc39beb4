//! An XML element without mixed content, and its serialization.

use std::borrow::Cow;

use compact_str::{CompactString, ToCompactString};
use quick_xml::escape::escape;

/// The attribute of an element whose namespace differs from its parent's. Elements have no prefixes.
pub(crate) const NAMESPACE_ATTRIBUTE: &str = "xmlns";
pub(crate) const SCHEMA_INSTANCE_NAMESPACE: &str = "http://www.w3.org/2001/XMLSchema-instance";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Element {
    pub name: CompactString,
    pub attributes: Vec<(Cow<'static, str>, String)>,
    pub text: CompactString,
    pub children: Vec<Element>,
}

fn is_declaration(attribute_name: &str) -> bool {
    attribute_name.split(':').next() == Some(NAMESPACE_ATTRIBUTE)
}

/// Returns whether XML 1.0 can represent `character`.
fn is_xml_character(character: char) -> bool {
    matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// Returns the first character that XML 1.0 cannot represent.
pub(crate) fn find_invalid_character(text: &str) -> Option<char> {
    // Only control characters, and U+FFFE and U+FFFF with the first byte 0xEF, are invalid.
    let has_suspect_byte =
        (text.bytes()).fold(false, |found, byte| found | (byte < b' ') | (byte == 0xef));
    has_suspect_byte.then(|| text.chars().find(|character| !is_xml_character(*character)))?
}

/// Removes XML's four white space characters from both ends.
pub(crate) fn trim_white_space(text: &str) -> &str {
    let is_content = |byte| !matches!(byte, b' ' | b'\t' | b'\n' | b'\r');
    let end = text
        .bytes()
        .rposition(is_content)
        .map_or(0, |index| index + 1);
    &text[text.bytes().position(is_content).unwrap_or(end)..end]
}

/// A parser would turn a literal tab or line break into another character.
fn write_text(text: &str, output: &mut String) {
    let text = escape(text);
    if text.bytes().all(|byte| byte >= b' ') {
        return output.push_str(&text);
    }
    for character in text.chars() {
        match character {
            '\t' => output.push_str("&#9;"),
            '\n' => output.push_str("&#10;"),
            '\r' => output.push_str("&#13;"),
            _ => output.push(character),
        }
    }
}

impl Element {
    pub fn from_text(name: &'static str, text: impl std::fmt::Display) -> Self {
        Self {
            name: name.into(),
            text: text.to_compact_string(),
            ..Self::default()
        }
    }

    /// Returns an element of the type `Max{max_length}Text`, or `None` for absent or empty `text`. It
    /// truncates `text`, and replaces the characters that XML lacks.
    pub fn from_free_text(
        name: &'static str,
        text: Option<&str>,
        max_length: usize,
    ) -> Option<Self> {
        let characters = text
            .filter(|text| !text.is_empty())?
            .chars()
            .take(max_length);
        let replace_invalid = |character| match is_xml_character(character) {
            true => character,
            false => char::REPLACEMENT_CHARACTER,
        };
        Some(Self::from_text(
            name,
            CompactString::from_iter(characters.map(replace_invalid)),
        ))
    }

    /// Absent `children` are skipped.
    pub fn from_children(
        name: &'static str,
        children: impl IntoIterator<Item = impl Into<Option<Self>>>,
    ) -> Self {
        Self {
            name: name.into(),
            children: children.into_iter().filter_map(Into::into).collect(),
            ..Self::default()
        }
    }

    /// Returns this element inside the ancestors of `path`, such as `DbtrAcct/Id`.
    pub fn wrap_in_path(self, path: &'static str) -> Self {
        (path.rsplit('/')).fold(self, |child, name| Self::from_children(name, [child]))
    }

    pub fn with_attribute(mut self, name: &'static str, value: impl ToString) -> Self {
        self.attributes.push((name.into(), value.to_string()));
        self
    }

    pub fn get_attribute(&self, name: &str) -> Option<&str> {
        let attribute = self.attributes.iter().find(|(key, _)| key == name);
        attribute.map(|(_, value)| value.as_str())
    }

    /// Returns the first descendant at `path`, such as `PmtId/UETR`.
    pub fn find_element(&self, path: &str) -> Option<&Self> {
        path.split('/').try_fold(self, |parent, name| {
            parent.children.iter().find(|child| child.name == name)
        })
    }

    pub fn find_text(&self, path: &str) -> Option<&str> {
        Some(&self.find_element(path)?.text)
    }

    /// Returns about the size of the serialized subtree.
    pub fn estimate_byte_size(&self) -> usize {
        let attributes = (self.attributes.iter()).map(|(key, value)| key.len() + value.len());
        let children = self.children.iter().map(Self::estimate_byte_size);
        2 * self.name.len() + 5 + self.text.len() + attributes.chain(children).sum::<usize>()
    }

    /// Returns the number of elements and attributes in the subtree, and the bytes of its values.
    pub fn measure_content(&self) -> (usize, usize) {
        let attributes = (self.attributes.iter()).map(|(key, value)| (1, key.len() + value.len()));
        let name_bytes = self.name.len() * usize::from(self.name.is_heap_allocated());
        (attributes.chain(self.children.iter().map(Self::measure_content)))
            .fold((1, name_bytes + self.text.len()), |sum, item| {
                (sum.0 + item.0, sum.1 + item.1)
            })
    }

    /// Returns whether the value of each namespace declaration in the subtree satisfies `predicate`.
    pub fn are_all_namespaces(&self, predicate: fn(&str) -> bool) -> bool {
        (self.attributes.iter()).all(|(key, value)| !is_declaration(key) || predicate(value))
            && (self.children.iter()).all(|child| child.are_all_namespaces(predicate))
    }

    /// Yields the value of each namespace declaration in the subtree to `visit`.
    pub fn visit_namespaces(&mut self, visit: &mut impl FnMut(&mut String)) {
        for (key, value) in &mut self.attributes {
            if is_declaration(key) {
                visit(value);
            }
        }
        (self.children.iter_mut()).for_each(|child| child.visit_namespaces(visit));
    }

    /// Writes the start tag and the content, so that further children can follow.
    pub fn write_start(&self, output: &mut String) {
        output.extend(["<", &self.name]);
        for (name, value) in &self.attributes {
            output.extend([" ", name, "=\""]);
            write_text(value, output);
            output.push('"');
        }
        output.push('>');
        write_text(&self.text, output);
        for child in &self.children {
            child.write_xml(output);
        }
    }

    pub fn write_end(&self, output: &mut String) {
        output.extend(["</", &self.name, ">"]);
    }

    /// An element without a name is [a run of text](crate::mixed_content).
    pub fn write_xml(&self, output: &mut String) {
        if self.name.is_empty() {
            return write_text(&self.text, output);
        }
        self.write_start(output);
        self.write_end(output);
    }
}
