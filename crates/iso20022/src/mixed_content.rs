//! Text beside child elements in `SplmtryData`. The tree and the details hold each run of it as an element of its own,
//! which every release reads. This is a stored format.

use crate::element::{Element, NAMESPACE_ATTRIBUTE};

const TEXT_NAME: &str = "text";
const TEXT_NAMESPACE: &str = "urn:delmora:text";

/// Moves the text of `element` between its children. `text_offsets` has the bytes of text before each child.
pub(crate) fn wrap_text_runs(element: &mut Element, text_offsets: &[usize]) {
    let text = std::mem::take(&mut element.text);
    let (mut children, mut start) = (std::mem::take(&mut element.children).into_iter(), 0);
    for end in text_offsets.iter().copied().chain([text.len()]) {
        if start < end {
            let run = Element::from_text(TEXT_NAME, &text[start..end]);
            (element.children).push(run.with_attribute(NAMESPACE_ATTRIBUTE, TEXT_NAMESPACE));
        }
        element.children.extend(children.next());
        start = end;
    }
}

fn is_text_run(element: &Element) -> bool {
    element.name == TEXT_NAME
        && element.children.is_empty()
        && element.attributes.len() == 1
        && element.get_attribute(NAMESPACE_ATTRIBUTE) == Some(TEXT_NAMESPACE)
}

/// Returns whether the schema lets an element of this name in `SplmtryData` have text beside its children.
pub(crate) fn allows_mixed_content(name: &str) -> bool {
    name != "Envlp"
}

/// Returns whether [`unwrap_text_runs`] changes `element`.
pub(crate) fn has_text_runs(element: &Element) -> bool {
    (element.children.iter()).any(|child| is_text_run(child) || has_text_runs(child))
}

/// Gives each run in the subtree the empty name, with which only its text is written.
pub(crate) fn unwrap_text_runs(element: &mut Element) {
    let is_allowed = allows_mixed_content(&element.name);
    for child in &mut element.children {
        match is_allowed && is_text_run(child) {
            true => child.name.clear(),
            false => unwrap_text_runs(child),
        }
    }
}
