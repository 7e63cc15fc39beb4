//! One ISO 20022 document, found in any envelope.

use crate::element::{Element, NAMESPACE_ATTRIBUTE};
use crate::grammar::{ElementType, GRAMMAR};
use crate::mixed_content::{has_text_runs, unwrap_text_runs};
use crate::namespace::{encode_namespace, is_uri};
use crate::reader::{Limits, MAX_NODE_COUNT, NODE_BYTES, parse_xml};
use crate::validation::validate_element;
use crate::{ParseError, Reason, ReasonCode};

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
const ROOT_NAME: &str = "Document";

/// Writes the XML declaration and the start tag of a document of `definition`.
pub(crate) fn write_document_start(definition: &str, output: &mut String) {
    output.push_str("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    output.extend(["<Document xmlns=\"", NAMESPACE_PREFIX, definition, "\">"]);
}

pub(crate) const DOCUMENT_END: &str = "</Document>\n";

/// The messages that can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// pacs.008
    CreditTransfer,
    /// pacs.004
    Return,
    /// pacs.028
    StatusRequest,
    /// pacs.002
    StatusReport,
}

impl MessageKind {
    /// Returns whether its transactions move money.
    pub fn is_payment(self) -> bool {
        matches!(self, Self::CreditTransfer | Self::Return)
    }

    pub(crate) fn get_transaction_name(self) -> &'static str {
        match self {
            Self::CreditTransfer => "CdtTrfTxInf",
            Self::Return | Self::StatusRequest => "TxInf",
            Self::StatusReport => "TxInfAndSts",
        }
    }

    /// Returns the names of a transaction's amount, and of the group's total.
    pub(crate) fn get_amount_names(self) -> (&'static str, &'static str) {
        match self {
            Self::Return => ("RtrdIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"),
            _ => ("IntrBkSttlmAmt", "TtlIntrBkSttlmAmt"),
        }
    }
}

/// A document of a supported definition. It is not necessarily valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document {
    pub(crate) definition: &'static str,
    /// The element `Document`, with at least one child and without its namespace.
    pub(crate) root: Element,
}

/// Moves the outermost elements of ISO's namespaces, except for business headers and envelopes, to `found`.
fn collect_documents(element: Element, found: &mut Vec<(String, Element)>) {
    let namespace = element.get_attribute(NAMESPACE_ATTRIBUTE);
    match namespace.and_then(|namespace| namespace.strip_prefix(NAMESPACE_PREFIX)) {
        Some(definition)
            if !definition.starts_with("head.") && !definition.starts_with("nvlp.") =>
        {
            found.push((definition.to_owned(), element))
        }
        _ => (element.children.into_iter()).for_each(|child| collect_documents(child, found)),
    }
}

impl Document {
    /// Finds the one document in `bytes`, with or without a business header or an envelope.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self, ParseError> {
        let mut found = Vec::new();
        collect_documents(parse_xml(bytes, Limits::MESSAGE)?, &mut found);
        let count = found.len();
        let Ok([(definition, mut root)]) = <[_; 1]>::try_from(found) else {
            return Err(ParseError(format!(
                "expected one Document in a namespace {NAMESPACE_PREFIX}pacs.*, found {count}"
            )));
        };
        let (definition, _) = GRAMMAR.find_message(&definition).ok_or_else(|| {
            let supported = Vec::from_iter(GRAMMAR.iter_definitions()).join(", ");
            ParseError(format!(
                "the message is {definition:?}, expected one of {supported}"
            ))
        })?;
        root.attributes
            .retain(|(name, _)| name != NAMESPACE_ATTRIBUTE);
        // An envelope may share the document's namespace, or omit the element `Document`.
        if let Some(index) = root
            .children
            .iter()
            .position(|child| child.name == ROOT_NAME)
        {
            let inner = root.children.swap_remove(index);
            if root.find_element(ROOT_NAME).is_some() {
                return Err(ParseError("expected one Document, found several".into()));
            }
            root = inner;
        } else if root.name != ROOT_NAME {
            root = Element::from_children(ROOT_NAME, [root]);
        }
        match root.children.len() {
            1 => Ok(Self { definition, root }),
            count => Err(ParseError(format!(
                "the Document has {count} child elements, expected 1"
            ))),
        }
    }

    /// Returns about the most memory that [`Self::parse_bytes`] needs for `byte_count` bytes.
    pub const fn estimate_parsing_bytes(byte_count: usize) -> usize {
        // Six bytes can add eight nodes, and UTF-16 is converted and then copied.
        let node_count = match byte_count / 3 * 4 {
            count @ ..MAX_NODE_COUNT => count,
            _ => MAX_NODE_COUNT,
        };
        node_count * NODE_BYTES + 3 * byte_count
    }

    /// Returns about the memory that it takes.
    pub fn estimate_memory_bytes(&self) -> usize {
        let (node_count, text_bytes) = self.root.measure_content();
        node_count * NODE_BYTES + text_bytes
    }

    /// Returns about the size of all transactions in compact form. Each has the header, and at most `max_bytes`.
    pub fn estimate_compact_bytes(&self, max_bytes: usize) -> usize {
        let name = self.get_kind().get_transaction_name();
        let iter_sizes = |is_transaction: bool| {
            let children = self.get_body().children.iter();
            (children.filter(move |child| (child.name == name) == is_transaction))
                .map(Element::measure_content)
                .map(|(node_count, text_bytes)| node_count + text_bytes)
        };
        let shared_bytes: usize = iter_sizes(false).sum();
        iter_sizes(true)
            .map(|own_bytes| max_bytes.min(shared_bytes + own_bytes))
            .sum()
    }

    pub(crate) fn from_body(definition: &'static str, body: Element) -> Self {
        let root = Element::from_children(ROOT_NAME, [body]);
        Self { definition, root }
    }

    /// Returns the message definition, such as `pacs.008.001.08`.
    pub fn get_definition(&self) -> &'static str {
        self.definition
    }

    /// Returns the kind of its definition.
    pub fn get_kind(&self) -> MessageKind {
        match &self.definition[..8] {
            "pacs.008" => MessageKind::CreditTransfer,
            "pacs.004" => MessageKind::Return,
            "pacs.028" => MessageKind::StatusRequest,
            _ => MessageKind::StatusReport,
        }
    }

    pub(crate) fn get_body(&self) -> &Element {
        &self.root.children[0]
    }

    pub(crate) fn get_type(&self) -> &'static ElementType {
        GRAMMAR
            .find_message(self.definition)
            .expect("the definition is supported")
            .1
    }

    pub(crate) fn validate_schema(&mut self) -> Result<(), Reason> {
        let root_type = self.get_type();
        validate_element(&mut self.root, root_type).map_err(|violation| {
            let path = format!("/{ROOT_NAME}{}", violation.path);
            Reason::for_element(ReasonCode::InvalidFormat, path, violation.text)
        })
    }

    /// A schema validator also checks a `Document` of its own namespace inside `SplmtryData`. Returns whether each
    /// one below `parent` is valid.
    pub(crate) fn has_valid_nested_documents(
        &self,
        parent: &Element,
        is_in_namespace: bool,
    ) -> bool {
        parent.children.iter().all(|child| {
            let is_in_namespace = (child.get_attribute(NAMESPACE_ATTRIBUTE))
                .map_or(is_in_namespace, |namespace| {
                    namespace.strip_prefix(NAMESPACE_PREFIX) == Some(self.definition)
                });
            let is_valid = || {
                let mut root = child.clone();
                root.attributes
                    .retain(|(name, _)| name != NAMESPACE_ATTRIBUTE);
                validate_element(&mut root, self.get_type()).is_ok()
            };
            (!is_in_namespace || child.name != ROOT_NAME || is_valid())
                && self.has_valid_nested_documents(child, is_in_namespace)
        })
    }

    /// Like [`Self::write_xml`], for a bank's parser. It restores mixed content, and if a namespace is no URI, all are percent-encoded.
    pub fn write_portable_xml(&self) -> String {
        let has_only_uris = self.root.are_all_namespaces(is_uri);
        if has_only_uris && !has_text_runs(&self.root) {
            return self.write_xml();
        }
        let mut copy = self.clone();
        unwrap_text_runs(&mut copy.root);
        if !has_only_uris {
            (copy.root).visit_namespaces(&mut |namespace| *namespace = encode_namespace(namespace));
        }
        copy.write_xml()
    }

    /// Returns the XML, without prefixes or indentation.
    pub fn write_xml(&self) -> String {
        let mut output = String::with_capacity(self.root.estimate_byte_size() + 128);
        write_document_start(self.definition, &mut output);
        self.get_body().write_xml(&mut output);
        output + DOCUMENT_END
    }
}
