//! Rule F3: a file that ends early.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::files::GENESIS;
use super::misreads::{assert_refused, parse_amounts, parse_rows};
use super::*;

/// Each column with a pattern of its values. `#` stands for the row's number.
const COLUMNS: [(&str, &str); 8] = [
    ("id", "(INV-|A |0190a0b0-0000-4000-8000-00000000000)#"),
    ("creditor_member", "[0-2]"),
    ("amount", "[1-9][0-9]{0,5}(\\.[0-9]{2})?"),
    ("currency", "EUR|USD"),
    ("creditor_account", "(DE[0-9]{1,8})?"),
    ("remittance", "(R[a-zé€,;\"\n ]{0,8}x)?"),
    ("expires_at_ms", "(1[0-9]{11})?"),
    ("note", "[a-z]{0,3}"),
];

fn generate_rows() -> impl Strategy<Value = Vec<Vec<String>>> {
    prop::collection::vec(COLUMNS.map(|(_, pattern)| pattern).to_vec(), 1..4).prop_map(
        |mut rows| {
            for (number, row) in rows.iter_mut().enumerate() {
                row[0] = row[0].replace('#', &number.to_string());
            }
            rows
        },
    )
}

fn collect_payments(bytes: &[u8], has_ids: bool) -> anyhow::Result<BTreeSet<Vec<u8>>> {
    let options = InputOptions {
        batch_id: (!has_ids).then(|| "january".into()),
        ignored_columns: vec!["note".into()],
        ..get_default_options()
    };
    let rows = TransferFile::parse(bytes, &GENESIS, &options)?.rows;
    Ok(BTreeSet::from_iter(
        rows.iter().map(|row| row.unsigned.as_bytes().to_vec()),
    ))
}

/// Checks each prefix of `text`, as UTF-8 and UTF-16.
fn check_prefixes(text: &str, has_ids: bool) -> Result<(), TestCaseError> {
    let encode_utf_16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [
        text.as_bytes().to_vec(),
        encode_utf_16(&format!("\u{feff}{text}")),
    ] {
        let expected = collect_payments(&bytes, has_ids)
            .map_err(|error| TestCaseError::reject(error.to_string()))?;
        for length in 0..bytes.len() {
            if let Ok(payments) = collect_payments(&bytes[..length], has_ids) {
                prop_assert!(payments.is_subset(&expected), "{length} bytes of {text:?}");
            }
        }
    }
    Ok(())
}

proptest! {
    /// KB11.
    #[test]
    fn every_prefix_of_a_file_is_refused_or_means_a_subset_of_its_payments(
        rows in generate_rows(),
        order in Just(Vec::from_iter(0..COLUMNS.len())).prop_shuffle(),
        (has_ids, quotes_all, has_trailing_field) in any::<(bool, bool, bool)>(),
        delimiter in prop::sample::select(&b",;\t"[..]),
        line_ending in "\n|\r\n",
    ) {
        let order = Vec::from_iter(order.into_iter().filter(|index| has_ids || *index > 0));
        let header = Vec::from_iter(COLUMNS.map(|(name, _)| name.to_owned()));
        let style = if quotes_all { csv::QuoteStyle::Always } else { csv::QuoteStyle::Necessary };
        let mut writer = (csv::WriterBuilder::new().delimiter(delimiter).quote_style(style))
            .from_writer(Vec::new());
        for row in [&header].into_iter().chain(&rows) {
            let values = order.iter().map(|index| row[*index].as_str());
            writer.write_record(values.chain(has_trailing_field.then_some(""))).unwrap();
        }
        let text = String::from_utf8(writer.into_inner().unwrap()).unwrap();
        check_prefixes(&text.replace('\n', &line_ending), has_ids)?;

        let format_line = |row: &Vec<String>| {
            let entries = (order.iter()).map(|index| format!("{:?}:{}", header[*index], serde_json::json!(row[*index])));
            format!("{{{}}}{line_ending}", Vec::from_iter(entries).join(","))
        };
        check_prefixes(&String::from_iter(rows.iter().map(format_line)), has_ids)?;
    }
}

#[test]
fn a_cut_inside_a_doubled_quotation_mark_of_an_id_is_refused() {
    let complete = "creditor_member,currency,amount,id\n1,EUR,5,\"TV-27\"\"-1\"\n";
    parse_rows(complete, &get_default_options()).unwrap();
    assert_refused(
        &complete[..complete.len() - "\"-1\"\n".len()],
        "the file may be cut",
    );
}

/// KB11.
#[test]
fn a_cut_in_the_amount_of_a_single_row_is_refused() {
    let complete = "id,creditor_member,currency,amount\nA,1,EUR,12500.00\n";
    let options = InputOptions {
        control_sum: Some("12500.00".into()),
        ..get_default_options()
    };
    for cut_byte_count in 1..="12500.00\n".len() {
        let text = &complete[..complete.len() - cut_byte_count];
        assert_refused(text, "line 2: the file may be cut");
        assert_refused(text, "add that newline or pass --control-sum");
        if let Ok(rows) = parse_rows(text, &options) {
            assert_eq!(rows[0].unsigned.as_ref().get_amount_minor(), 1_250_000);
        }
    }
    parse_rows(complete.trim_end(), &options).unwrap();
}

#[test]
fn a_file_without_a_final_newline_needs_a_delimited_last_value() {
    for text in [
        "id,creditor_member,amount,currency\nA,1,5,EUR",
        "id,creditor_member,currency,amount\nA,1,EUR,\"5\"",
        "id,creditor_member,amount,currency,remittance,\nA,1,5,EUR,Rent,",
        "id,creditor_member,amount,currency,remittance\nA,1,5,EUR,Rent\n,,,,",
    ] {
        assert_eq!(parse_amounts(text), Ok(vec![500]), "{text}");
    }
    let options = InputOptions {
        control_sum: Some("5".into()),
        expected_row_count: Some(1),
        ..get_default_options()
    };
    for last_value in ["Rent", "", "27\"", "\"Order \"", " \"Rent\""] {
        let text = format!("id,creditor_member,amount,currency,remittance\nA,1,5,EUR,{last_value}");
        let error = parse_rows(&text, &options).unwrap_err();
        assert!(error.contains("the file may be cut"), "{error}");
    }
}
