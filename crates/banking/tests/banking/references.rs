//! Rule F1: the references, batch names and contents from which ids derive.

use delmora_banking::reference::{ReferenceError, parse_lookup_reference, parse_reference};
use uuid::Uuid;

use super::misreads::{format_reference_file, get_lookup_options, parse_rows};
use super::*;

const INVISIBLE_CHARACTERS: &str = "\0\u{1f}\u{7f}\u{9f}\u{ad}\u{34f}\u{61c}\u{115f}\u{180e}\u{200b}\u{200c}\u{200d}\
    \u{200e}\u{202a}\u{2060}\u{2066}\u{2800}\u{3164}\u{fe0f}\u{feff}\u{fff9}\u{e0041}";

fn get_uuid(reference: &str) -> String {
    Uuid::from_bytes(parse_lookup_reference(reference, true).unwrap()).to_string()
}

/// Returns a CSV file and a JSON Lines file with `reference`.
fn format_files(reference: &str) -> [String; 2] {
    let row =
        serde_json::json!({"id": reference, "creditor_member": 1, "amount": 5, "currency": "EUR"});
    [format_reference_file(reference), row.to_string()]
}

/// These values are those of release 0.4.0.
#[test]
fn references_keep_their_ids() {
    for (reference, expected) in [
        ("INV 7", "606a55db-6184-8efd-9c66-57e04f7721ea"),
        ("777", "fd9a97fc-7e0d-8a36-83c8-6c22317a1572"),
        ("Łódź-1", "801f7b99-3111-8050-8106-de72b5389ba0"),
        ("M?ller-1", "5293f86b-1a83-89ce-9c9b-5883b0ae57cc"),
        ("INV-1\u{200b}", "ee67d725-25b3-8e8f-a268-3b6198e7b5e3"),
    ] {
        assert_eq!(get_uuid(reference), expected, "{reference}");
    }
    for reference in ["INV 7", " INV  7\u{a0}", "INV\u{a0}7", "INV\t7"] {
        assert_eq!(
            parse_reference(reference, false),
            parse_lookup_reference("INV 7", false)
        );
    }
    assert_eq!(
        parse_reference(" \u{a0}", false),
        Err(ReferenceError::Blank)
    );
}

/// KB290: a conversion can only alter a reference that is refused, so its result is never a second payment.
#[test]
fn a_reference_outside_printable_ascii_is_refused_with_its_id() {
    for reference in [
        "Łódź-1",
        "MÃ¼ller-1",
        "M\u{fffd}ller-1",
        "M?ller-1",
        "請求書12",
        "INV–1",
        "\u{212a}1",
    ] {
        for text in format_files(reference) {
            let error = parse_rows(&text, &get_default_options()).unwrap_err();
            let advice = format!(
                "restore the original first. Exactly this text has the id {}",
                get_uuid(reference)
            );
            assert!(error.contains(&advice), "{error}");
            let id = parse_rows(&text, &get_lookup_options()).unwrap()[0]
                .get_key()
                .id;
            assert_eq!(Uuid::from_bytes(id).to_string(), get_uuid(reference));
        }
    }
}

/// KB401.
#[test]
fn a_reference_with_an_invisible_character_is_refused_with_both_ids() {
    let uuid = "5f0c1a52-7d3b-4c1e-9a64-0b8d2f7e6c11";
    for character in INVISIBLE_CHARACTERS.chars() {
        for visible in ["INV-1", uuid, "=1+1", "0777", "Müller"] {
            for offset in [0, 1, visible.len()] {
                let mut reference = visible.to_owned();
                reference.insert(offset, character);
                let advice = format!(
                    "(U+{:04X}), which change its id: it is {} with them and {} without them. Look up both",
                    u32::from(character),
                    get_uuid(&reference),
                    get_uuid(visible)
                );
                for text in format_files(&reference) {
                    let error = parse_rows(&text, &get_default_options()).unwrap_err();
                    assert!(error.contains(&advice), "{error}");
                    assert!(!error.contains("replace"), "{error}");
                }
            }
        }
        let text = format!("creditor_member,id,amount,currency\n1, \"A{character}\",5,EUR\n");
        let error = parse_rows(&text, &get_default_options()).unwrap_err();
        assert!(error.contains("Look up both"), "{error}");
        assert!(parse_reference(&character.to_string(), false).is_err());
    }
}

/// KB401.
#[test]
fn an_invisible_character_in_a_batch_name_or_in_content_is_refused() {
    let format_file = |column: &str, value: &str| {
        format!("creditor_member,amount,currency,{column}\n1,5,EUR,{value}\n")
    };
    for character in INVISIBLE_CHARACTERS.chars() {
        let value = format!("Rent{character}");
        let cases = ["debtor_account", "creditor_account", "remittance"]
            .map(|column| (format_file(column, &value), "january"));
        for (text, name) in cases
            .into_iter()
            .chain([(format_file("remittance", "Rent"), &*value)])
        {
            let mut options = get_batch_options(name);
            let error = parse_rows(&text, &options).unwrap_err();
            assert!(error.contains("has invisible characters"), "{error}");
            options.is_lookup = true;
            parse_rows(&text, &options).unwrap();
        }
        let text = format!("id,creditor_member,amount,currency,remittance\nA,1,5,EUR,{value}\n");
        let rows = parse_rows(&text, &get_default_options()).unwrap();
        assert_eq!(rows[0].unsigned.as_ref().get_remittance(), value);
    }
    for value in [
        "می\u{200c}خواهم",
        "Thanks ❤\u{fe0f}",
        "👨\u{200d}👩\u{200d}👧",
        "MÃ¼ller?",
    ] {
        parse_rows(
            &format_file("remittance", value),
            &get_batch_options("Gehälter"),
        )
        .unwrap();
    }
}
