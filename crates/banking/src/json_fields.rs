//! Refuses fields of a verified line that no proof covers. Other readers of the file would trust them.

use std::fmt;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::Value;
use serde_json::value::RawValue;

/// Keeps repeated keys, so that they are reported, and the text of numbers, so that none becomes a float.
pub(crate) struct EntryVisitor;

impl<'de> Visitor<'de> for EntryVisitor {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("one JSON object on each line")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

/// Requires that the JSON object `source` has no repeated key, and no field that `parsed`, its
/// verified content, lacks. Pass whole lines, so that no part is exempt.
pub(crate) fn check_fields(source: &[u8], parsed: &impl Serialize) -> Result<()> {
    let expected = serde_json::to_vec(parsed)?;
    if expected == source.trim_ascii() {
        return Ok(());
    }
    let source: &RawValue = serde_json::from_slice(source)?;
    compare_fields(source, &serde_json::from_slice(&expected)?)
}

fn compare_fields(source: &RawValue, expected: &Value) -> Result<()> {
    match (source.get().as_bytes()[0], expected) {
        (b'{', Value::Object(fields)) => {
            let entries =
                serde_json::Deserializer::from_str(source.get()).deserialize_map(EntryVisitor)?;
            for (index, (name, value)) in entries.iter().enumerate() {
                let is_repeated = entries[..index].iter().any(|(other, _)| other == name);
                ensure!(!is_repeated, "the field {name:?} is repeated");
                match fields.get(name) {
                    Some(field) => compare_fields(value, field)?,
                    // An optional field is not serialized if it is empty.
                    None if matches!(value.get(), "null" | "[]") => {}
                    None => bail!("the field {name:?} is not covered by any proof"),
                }
            }
        }
        (b'[', Value::Array(items)) => {
            let sources: Vec<&RawValue> = serde_json::from_str(source.get())?;
            for (source, item) in sources.into_iter().zip(items) {
                compare_fields(source, item)?;
            }
        }
        _ => {}
    }
    Ok(())
}
