//! Makes a URI of any namespace, since a strict parser refuses a document with another.

use std::sync::LazyLock;

use percent_encoding::{AsciiSet, CONTROLS, NON_ALPHANUMERIC, utf8_percent_encode};
use regex::Regex;

/// `%`, and the ASCII characters that no URI of [`URI_REFERENCE`] has.
const RESERVED_CHARACTERS: &AsciiSet = &CONTROLS
    .add(b'%')
    .add(b' ')
    .add(b'"')
    .add(b'&')
    .add(b'<')
    .add(b'>')
    .add(b'[')
    .add(b'\\')
    .add(b']')
    .add(b'^')
    .add(b'`')
    .add(b'{')
    .add(b'|')
    .add(b'}');

/// A URI reference of RFC 3986, without what parsers disagree on: `&`, IPv6 addresses, and empty or long ports.
static URI_REFERENCE: LazyLock<Regex> = LazyLock::new(|| {
    let build_class =
        |added: &str| format!("(?:[A-Za-z0-9._~!$'()*+,;={added}-]|%[0-9A-Fa-f]{{2}})");
    let [host, user, first_segment, segment, query] = ["", ":", "@", ":@", ":@/?"].map(build_class);
    let (scheme, path) = ("[A-Za-z][A-Za-z0-9+.-]*:", format!("(?:/{segment}*)*"));
    let forms = [
        format!("(?:{scheme})?//(?:{user}*@)?{host}*(?::[0-9]{{1,5}})?{path}"),
        format!("(?:{scheme}/?|/)(?:{segment}+{path})?"),
        format!("(?:{first_segment}+{path})?"),
    ];
    let pattern = format!(r"^(?:{})(?:\?{query}*)?(?:#{query}*)?$", forms.join("|"));
    Regex::new(&pattern).expect("the pattern is valid")
});

pub(crate) fn is_uri(namespace: &str) -> bool {
    URI_REFERENCE.is_match(namespace)
}

/// Returns a URI whose percent-decoding is `namespace`, so distinct namespaces stay distinct.
pub(crate) fn encode_namespace(namespace: &str) -> String {
    let encode_characters = |set| utf8_percent_encode(namespace, set).to_string();
    (Some(encode_characters(RESERVED_CHARACTERS)).filter(|encoded| is_uri(encoded)))
        .unwrap_or_else(|| encode_characters(NON_ALPHANUMERIC))
}
