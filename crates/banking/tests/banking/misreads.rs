//! Input that would be paid with another amount, account, date or id than its author meant.

use delmora_banking::input::{Row, parse_id};
use uuid::Uuid;

use super::files::GENESIS;
use super::*;

fn parse_rows(text: &str, options: &InputOptions) -> Result<Vec<Row>, String> {
    TransferFile::parse(text.as_bytes(), &GENESIS, options)
        .map(|file| file.rows)
        .map_err(|error| error.to_string())
}

fn parse_amounts(text: &str) -> Result<Vec<u64>, String> {
    let rows = parse_rows(text, &get_default_options())?;
    Ok(Vec::from_iter(
        rows.iter()
            .map(|row| row.unsigned.as_ref().get_amount_minor()),
    ))
}

#[track_caller]
fn assert_refused(text: &str, expected: &str) {
    let error = parse_amounts(text).expect_err(text);
    assert!(
        error.contains(expected),
        "expected {expected:?} in {error:?}"
    );
}

fn get_lookup_options() -> InputOptions {
    InputOptions {
        is_lookup: true,
        ..get_default_options()
    }
}

fn format_reference_file(reference: &str) -> String {
    let quoted = reference.replace('"', "\"\"");
    format!("id,creditor_member,amount,currency\n\"{quoted}\",1,5,EUR\n")
}

#[test]
fn an_unquoted_delimiter_never_shifts_a_value() {
    let header = "id,creditor_member,currency,amount,remittance";
    for rows in [
        "\nA,1,EUR,1,250.00,\n",
        "\nA,1,EUR,12,50,\n",
        "\nA,1,EUR,5,Rent\nB,1,EUR,12,50,\n",
        ",\nA,1,EUR,12,50,,\n",
        ",\nA,1,EUR,5,Rent\nB,1,EUR,12,50,\n",
        ",,\nA,1,EUR,12,50,\n",
    ] {
        assert_refused(&format!("{header}{rows}"), "quote values that contain ','");
    }
    assert_refused(
        &format!("{header}\nA,1,EUR,1,250.00\n"),
        "1,250.00 may be one amount",
    );
    assert_refused(
        "id,creditor_member,amount,currency,debtor_account,creditor_account,remittance\nA,1,5,EUR,Doe, Jo,FR76,\n",
        "line 2: expected 7 fields, found 8",
    );
}

#[test]
fn padding_that_cannot_hide_a_shift_is_accepted() {
    for text in [
        "id,creditor_member,currency,amount,remittance,,\nA,1,EUR,5,Rent,,\n",
        "id,creditor_member,currency,amount,remittance,\nA,1,EUR,5,Rent\n",
        "id,creditor_member,amount,currency,remittance\nA,1,5,EUR,Rent,\n",
        "id,currency,creditor_member,amount\nA,EUR,1,5,,\n",
    ] {
        assert_eq!(parse_amounts(text), Ok(vec![500]), "{text}");
    }
}

#[test]
fn text_after_a_closing_quotation_mark_is_refused() {
    let header = "id,creditor_member,amount,currency,remittance\n";
    assert_refused(
        &format!("{header}A,1,\"12\"34,EUR,\n"),
        "field 3 starts with a quotation mark",
    );
    assert_refused(
        &format!("{header}A,1,5,EUR,\"Ren"),
        "field 5 starts with a quotation mark",
    );
    assert_refused(
        &format!("{header}A,1,5,EUR,\"x\nB,\t1,\t5,EUR,y\"\n"),
        "what looks like another row",
    );
    let text = format!("{header}\n\"A\"\"é\" ,\"1\",\"12 \",EUR,27\" screen\nB,1,5,EUR,\"\"");
    assert_eq!(parse_amounts(&text), Ok(vec![1200, 500]));
}

#[test]
fn a_cut_in_the_last_amount_is_refused_only_with_evidence() {
    let complete =
        "id,creditor_member,currency,amount\nA,1,EUR,980.00\nB,1,JPY,7\nC,1,EUR,12500.75";
    assert_eq!(parse_amounts(complete), Ok(vec![98_000, 7, 1_250_075]));
    for cut_byte_count in 1..="12500.75".len() {
        let text = &complete[..complete.len() - cut_byte_count];
        assert_refused(text, "line 4: the file may be truncated");
    }
    for rows in [
        "A,1,EUR,980.00\nB,1,EUR,125\n",
        "A,1,EUR,980.5\nB,1,EUR,125",
        "A,1,EUR,980.55\nB,1,JPY,125",
        "A,1,EUR,980.55\nB,1,EUR,\"125\"",
        "A,1,EUR,125",
    ] {
        parse_amounts(&format!("id,creditor_member,currency,amount\n{rows}")).unwrap();
    }
}

#[test]
fn a_cut_in_the_last_uuid_or_iban_is_refused_if_the_other_rows_have_whole_ones() {
    for (names, first, last) in [
        (
            "remittance,id",
            "5f0c1a52-7d3b-4c1e-9a64-0b8d2f7e6c11",
            "a3b19c70-2e4d-4f58-8b06-c91d7e5a3f42",
        ),
        (
            "remittance,id",
            "5f0c1a527d3b4c1e9a640b8d2f7e6c11",
            "a3b19c702e4d4f588b06c91d7e5a3f42",
        ),
        (
            "remittance,id",
            "{5F0C1A52-7D3B-4C1E-9A64-0B8D2F7E6C11}",
            "{A3B19C70-2E4D-4F58-8B06-C91D7E5A3F42}",
        ),
        (
            "remittance,id",
            "urn:uuid:5f0c1a52-7d3b-4c1e-9a64-0b8d2f7e6c11",
            "urn:uuid:a3b19c70-2e4d-4f58-8b06-c91d7e5a3f42",
        ),
        (
            "id,creditor_account",
            "DE02120300000000202051",
            "FR76 3000 6000 0112 3456 7890 189",
        ),
    ] {
        let format_file = |first: &str, last: &str| {
            format!("creditor_member,currency,amount,{names}\n1,EUR,5,A,{first}\n1,EUR,5,B,{last}")
        };
        for length in 1..last.len() {
            assert_refused(&format_file(first, &last[..length]), "may be truncated");
        }
        let prefix = &last[..14];
        for (first, last) in [
            (first, last),
            (first, "INV-2"),
            ("INV-1", prefix),
            (first, &format!("{prefix}\n")),
        ] {
            parse_amounts(&format_file(first, last)).unwrap();
        }
    }
}

/// Returns a file without a final newline whose last column, `name`, has the `|`-separated `values`.
fn format_last_column_file(name: &str, values: &str) -> String {
    const LEADING_COLUMNS: [&str; 4] = ["id", "creditor_member", "currency", "amount"];
    let format_line = |fields: [&str; 4], last: &str| {
        let mut line = String::new();
        for (other, field) in LEADING_COLUMNS.into_iter().zip(fields) {
            if other != name && (other, name) != ("amount", "amount_minor") {
                line += &format!("{field};");
            }
        }
        line + last
    };
    let rows = (values.split('|').enumerate())
        .map(|(index, value)| format_line([&format!("R{index}X"), "1", "EUR", "5"], value));
    format_line(LEADING_COLUMNS, name) + "\n" + &Vec::from_iter(rows).join("\n")
}

#[test]
fn every_cut_of_a_last_value_in_the_format_of_the_other_rows_is_refused() {
    // Five values of each of the two templates, with a digit for `#`.
    let expand_templates = |templates: &str| {
        ["1", "2", "3", "4", "5"]
            .map(|digit| templates.replace('#', digit))
            .join("|")
    };
    for (name, others, last) in [
        ("id", "INV-1001|INV-1002", "INV-1003"),
        (
            "id",
            &expand_templates("INV-100#-EU|INV-241#-EU"),
            "INV-3950-EU",
        ),
        ("id", &expand_templates("Счёт-1#|Счёт-2#"), "Счёт-39"),
        ("id", &expand_templates("01JH#K2M9|01JH#QZ4T"), "01JH9B7XW"),
        (
            "creditor_account",
            &expand_templates("1234567#|5550123#"),
            "98765432",
        ),
        ("debtor_account", "DE02-1|DE02-1", "DE02-1"),
        ("amount", "2.500,00|980,50", "1.250,00"),
        ("amount", "980.50", "1,250.00"),
    ] {
        let format_file = |last: &str| format_last_column_file(name, &format!("{others}|{last}"));
        parse_amounts(&format_file(last)).unwrap();
        for (length, _) in last.char_indices().skip(1) {
            assert_refused(&format_file(&last[..length]), "may be truncated");
        }
    }
    for (name, values) in [("id", "INV-9|INV-10|INV-"), ("amount", "2.500,00|980|1.25")] {
        let text = format_last_column_file(name, values);
        assert_refused(&text, "line 4: the file may be truncated");
        parse_amounts(&(text + "\n")).unwrap();
    }
    let text = format_last_column_file("creditor_member", "12|13|1");
    assert_refused(&text, "line 4: the file may be truncated");
}

#[test]
fn a_short_last_value_alone_is_no_evidence_of_a_cut() {
    for (name, values) in [
        ("id", "INV-1001|INV-1002|FEE-1"),
        ("id", "INV-1001|INV-99"),
        ("id", "INV-1001|INV-205|INV-17"),
        ("id", "1001|1002|fee"),
        ("id", "INV-11|INV-10|INV-9"),
        ("id", "1041|1187|998"),
        ("id", "INV-7-fee|INV-7"),
        ("creditor_account", "12345678|55501234|9876543"),
        ("remittance", "Invoice 1041|Invoice 1187|Invoice 998"),
        ("remittance", "Salary January|Salary bonus|Salary"),
        ("id", "alice|grace|bob"),
        ("id", "P7-rent|P7-fuel|P7-tax"),
        ("creditor_account", "1234567890|98765432|5551234"),
        (
            "creditor_account",
            "DE02120300000000202051|RS35260005601001611379|BE68539007547034",
        ),
        ("remittance", "Invoice 17|Invoice 18|Rent"),
        ("remittance", "Invoice 17|Invoice 18|"),
        ("remittance", "Rent|Rent and fees|Rent"),
        ("amount_minor", "1000|1000|100"),
        ("amount", "12,50|1250.50"),
        ("amount", "12,50|7.25|1.25"),
    ] {
        let text = format_last_column_file(name, values);
        parse_amounts(&text).expect(&text);
    }
    // Members 12 and 13 do not exist in `GENESIS`.
    let error = parse_amounts(&format_last_column_file("creditor_member", "12|13|2")).unwrap_err();
    assert!(!error.contains("truncated"), "{error}");
}

/// An open bug: `journal/bugs/kb11-cut-amount-and-future-date.md`.
#[test]
#[should_panic = "the truncated amount is accepted"]
fn a_cut_in_the_amount_of_a_single_row_is_refused() {
    let complete = "id,creditor_member,currency,amount\nA,1,EUR,12500.00\n";
    let result = parse_amounts(complete.strip_suffix("00.00\n").unwrap());
    assert!(result.is_err(), "the truncated amount is accepted");
}

#[test]
fn the_advice_for_a_split_amount_can_be_followed_without_decimals() {
    for (name, currency) in [("amount", "JPY"), ("amount_minor", "EUR")] {
        let format_file = |values| {
            format!("id,creditor_member,currency,{name},remittance\nA,1,{currency},{values}\n")
        };
        let advice = "write it without a comma and keep all 5 fields; otherwise put the first field in quotation marks";
        assert_refused(&format_file("1,250"), advice);
        assert_eq!(parse_amounts(&format_file("1250,")), Ok(vec![1250]));
        assert_eq!(parse_amounts(&format_file("\"1\",250")), Ok(vec![1]));
    }
}

#[test]
fn an_unquoted_decimal_comma_is_refused_in_a_row_without_its_last_field() {
    for (names, values) in [
        ("creditor_member,amount,remittance", "1,12,50"),
        ("creditor_member,amount,remittance", "1,12,5"),
        ("creditor_member,amount,remittance", "1,1,250"),
        ("creditor_member,amount,remittance", "1,1 250,50"),
        ("creditor_member,amount_minor,remittance", "1,1,250"),
        (
            "creditor_member,amount,creditor_account,remittance",
            "1,12,50,FR76",
        ),
        ("amount,creditor_member,remittance", "12,1,2"),
    ] {
        assert_refused(
            &format!("id,currency,{names}\nA,EUR,{values}\n"),
            "may be one amount or two fields",
        );
    }
}

#[test]
fn a_number_after_an_amount_is_accepted_if_the_row_has_one_reading() {
    for (names, values) in [
        (
            "creditor_member,currency,amount,remittance",
            "1,EUR,12.00,50",
        ),
        (
            "creditor_member,currency,amount,remittance",
            "1,EUR,\"12\",50",
        ),
        (
            "creditor_member,currency,amount,remittance",
            "1,EUR,12,\"50\"",
        ),
        (
            "creditor_member,currency,amount,remittance",
            "1,EUR,12,1001",
        ),
        (
            "creditor_member,currency,amount,remittance",
            "1,JPY,1200,50",
        ),
        (
            "creditor_member,currency,amount_minor,remittance",
            "1,EUR,1200,50",
        ),
        ("creditor_member,amount,remittance,currency", "1,12,50,EUR"),
        (
            "currency,amount,creditor_member,remittance",
            "EUR,12,1,Rent",
        ),
        ("currency,amount,creditor_member", "EUR,12,1"),
    ] {
        let text = format!("id,{names}\nA,{values}\n");
        assert_eq!(parse_amounts(&text), Ok(vec![1200]), "{text}");
    }
    let control_options = InputOptions {
        control_sum: Some("12.00".into()),
        ..get_default_options()
    };
    for options in [control_options, get_lookup_options()] {
        parse_rows(
            "id,creditor_member,currency,amount,remittance\nA,1,EUR,12,50\n",
            &options,
        )
        .unwrap();
    }
}

#[test]
fn dates_with_missing_digits_are_refused() {
    let options = InputOptions {
        date_ms: None,
        ..get_default_options()
    };
    let parse_date = |date: &str| {
        let text = format!("id,creditor_member,amount,currency,date\nA,1,5,EUR,{date}");
        parse_rows(&text, &options).map(|rows| rows[0].date_ms)
    };
    for date in ["2027111\n", "8012027\n", "202711\n", "2027-01-1"] {
        assert!(parse_date(date).is_err(), "{date}");
    }
    assert_eq!(
        parse_date("20270111").unwrap(),
        parse_date("2027-1-11").unwrap()
    );
}

#[test]
fn a_thousands_separator_is_not_taken_for_the_decimal_one() {
    let header = "id,creditor_member,amount,currency\n";
    assert_refused(
        &format!("{header}A,1,1.250.000,JOD\nB,1,1.250,JOD\n"),
        "line 3: amount: \"1.250\" is ambiguous",
    );
    let text = format!("{header}A,1,\"1,250,000\",JOD\nB,1,1.250,JOD\n");
    assert_eq!(parse_amounts(&text), Ok(vec![1_250_000_000, 1250]));
}

#[test]
fn a_reference_that_can_change_is_refused_with_its_unchanged_id() {
    let padded_number = format!("{:032}", 778);
    for reference in [
        "=\"12345\"",
        "=\"INV-2\"",
        "+INV",
        "'123",
        &padded_number,
        "12345678901234567890123456789e12",
        "1,234,567",
        "1.234.567",
        "1 234",
        "12,34,567",
        "$100",
        "100 €",
        "(5)",
        "100-",
        "１２３",
        "true",
        "12 AM",
        "3:30pm",
        "123:45",
        "100:",
        "10012:01:00",
        "10012:01.5",
        "SEPT2",
        "1Jan",
        "OKT-27",
        "2027-01-05T10:00",
        "2027年01月05日",
        "\u{feff}INV-1",
        "INV\u{0}1",
        "URN:UUID:1194C1A0-7E5B-4C3E-9F10-3D2A5B6C7D8E",
        "INV-\u{50000}",
    ] {
        let text = format_reference_file(reference);
        let id = parse_id(reference, true).unwrap();
        let uuid = Uuid::from_bytes(id).to_string();
        assert_refused(&text, &uuid);
        // The advice in the error and a lookup both reach the id that an earlier release paid.
        for (text, options) in [
            (format_reference_file(&uuid), get_default_options()),
            (text, get_lookup_options()),
        ] {
            assert_eq!(parse_rows(&text, &options).unwrap()[0].get_key().id, id);
        }
    }
}

#[test]
fn ordinary_references_stay_valid() {
    for reference in [
        "INV(2)",
        "A+B",
        "Счёт-7",
        "請求書12",
        "فاتورة٣",
        "INV-27",
        "2027-0001",
        "123456789012345",
        "#1001",
        "12A",
        "A-12",
        "PM-12",
        "T-1",
        "OUT-1001",
        "May",
        "1234 5678 90",
        "a@b.example",
        "E1",
        "INV 100",
        "KR-100",
        "EUR2027",
        "FT 123",
        "FR 1234",
        "48213aed",
        "48213CAD",
        "R100",
        "R10012:01",
        "kr",
        "inf",
        "0194c1a07e5b4c3e9f103d2a5b6c7d8e",
        "12345e78901234567890123456789012",
        "urn:uuid:1194C1A0-7E5B-4C3E-9F10-3D2A5B6C7D8E",
    ] {
        assert_eq!(
            parse_amounts(&format_reference_file(reference)),
            Ok(vec![500]),
            "{reference}"
        );
    }
}

#[test]
fn text_that_determines_an_id_follows_the_rules_of_references() {
    for text in [
        "creditor_member,amount,currency,remittance\n1,5,EUR,\"1,234,567\"\n",
        "creditor_member,amount,currency,creditor_account\n1,5,EUR,=\"0042\"\n",
        r#"{"creditor_member":1,"amount":5,"currency":"EUR","creditor_account":202701080000012345}"#,
    ] {
        let mut options = get_batch_options("january");
        let error = parse_rows(text, &options).unwrap_err();
        assert!(error.contains("would be paid again"), "{error}");
        options.is_lookup = true;
        parse_rows(text, &options).unwrap();
    }
}

#[test]
fn a_json_number_is_an_id_only_if_a_float_keeps_it() {
    let format_line =
        |id| format!(r#"{{"id":{id},"creditor_member":1,"amount":5.5,"currency":"EUR"}}"#);
    for id in [
        "202701080000012345",
        "9007199254740992",
        "1001.0",
        "1e3",
        "-0",
    ] {
        assert_refused(&format_line(id), "id: a JSON tool can rewrite the number");
        parse_rows(&format_line(id), &get_lookup_options()).unwrap();
    }
    for id in ["1001", "9007199254740991", "\"202701080000012345\""] {
        assert_eq!(parse_amounts(&format_line(id)), Ok(vec![550]));
    }
}

#[test]
fn an_export_is_read_whatever_text_its_transfers_have() {
    let text = "slot,timestamp,id,creditor_member,amount_minor,currency,remittance\n\
        1,,A,1,5,EUR,1.23457E+17\n1,,B,1,5,EUR,\"x\n1,2,3,4,5,6,7\"\n";
    assert_eq!(parse_rows(text, &get_lookup_options()).unwrap().len(), 2);
}

#[test]
fn a_reference_that_is_an_amount_with_a_currency_in_letters_is_refused() {
    for reference in [
        "100 kr",
        "100kr.",
        "1 250,50 zł",
        "100 Kč",
        "100 руб.",
        "100 EUR",
        "CHF 100",
        "Fr. 100",
        "R$5",
        "100EUR",
        "48213 AED",
        "R1 000",
        "R100,00",
        "RM1,250.00",
    ] {
        let text = format_reference_file(reference);
        assert_refused(
            &text,
            &Uuid::from_bytes(parse_id(reference, true).unwrap()).to_string(),
        );
        parse_rows(&text, &get_lookup_options()).unwrap();
    }
}

/// A limit: `journal/bugs/kb44-rewritten-references.md`.
#[test]
#[should_panic = "the reference is accepted"]
fn a_reference_that_is_an_amount_in_only_one_locale_is_refused() {
    let result = parse_amounts(&format_reference_file("R100"));
    assert!(result.is_err(), "the reference is accepted");
}

const ACCOUNT_HEADER: &str = "id,creditor_member,currency,amount,creditor_account,remittance";

#[test]
fn an_unquoted_comma_and_space_in_an_account_is_refused_in_a_row_without_its_last_field() {
    let text = format!("{ACCOUNT_HEADER}\nA,1,EUR,12.00,Smith, John\n");
    assert_refused(&text, "\"Smith, John\" may be one value or two fields");
    parse_rows(&text, &get_lookup_options()).unwrap();
    for row in [
        "A,1,EUR,12.00,\"Smith, John\",",
        "A,1,EUR,12.00,Smith,\" John\"",
        "A,1,EUR,12.00,, rent",
        "A, 1, EUR, 12.00, FR76, rent",
        "A,\"1\", EUR, 12.00, FR76, rent",
    ] {
        parse_amounts(&format!("{ACCOUNT_HEADER}\n{row}\n")).unwrap();
    }
}

/// A limit: `journal/bugs/kb42-shifted-csv-columns.md`.
#[test]
#[should_panic = "the shifted row is accepted"]
fn an_unquoted_comma_in_an_account_is_refused_in_a_row_without_its_last_field() {
    let result = parse_amounts(&format!("{ACCOUNT_HEADER}\nA,1,EUR,12.00,Smith,John\n"));
    assert!(result.is_err(), "the shifted row is accepted");
}

#[test]
fn an_amount_with_three_decimals_is_accepted_before_numeric_fields() {
    let text = "id,currency,amount,creditor_member,creditor_account\n\
        A,KWD,12.500,1,12345678\nB,KWD,0.250,1,12345678\n";
    assert_eq!(parse_amounts(text), Ok(vec![12500, 250]));
}

#[test]
fn a_quoted_value_after_padding_is_unquoted_unless_it_determines_the_id() {
    let (header, options) = (
        "creditor_member,id,amount,currency,remittance\n",
        get_default_options(),
    );
    let clean = format!("{header}1,A,\"5.00\",\"EUR\",\"27\"\" screen\"\n");
    assert_eq!(
        parse_rows(&clean.replace(',', ", "), &options),
        Ok(parse_rows(&clean, &options).unwrap())
    );
    assert_refused(
        &format!("{header}1, A, 5, EUR, \"Rent, May\"\n"),
        "remove that space",
    );

    let (text, id) = (
        format!("{header}1, \"A\", 5, EUR,\n"),
        parse_id("\"A\"", false).unwrap(),
    );
    assert_refused(&text, &Uuid::from_bytes(id).to_string());
    assert_eq!(
        parse_rows(&text, &get_lookup_options()).unwrap()[0]
            .get_key()
            .id,
        id
    );

    let text = format!("{header}1, , 5, EUR, \"Rent\"\n");
    assert_refused(&text, "need the ids that `transfer status --output` lists");
    let options = InputOptions {
        batch_id: Some("May".into()),
        ..get_lookup_options()
    };
    let rows = parse_rows(&text, &options).unwrap();
    assert_eq!(rows[0].unsigned.as_ref().get_remittance(), "\"Rent\"");
}

#[test]
fn the_decimal_separator_does_not_apply_to_a_json_number() {
    for separator in [None, Some("point"), Some("comma")] {
        let options = InputOptions {
            decimal_separator: separator.map(|name| name.parse().unwrap()),
            ..get_default_options()
        };
        let parse_amount = |field: &str| {
            let text = format!(r#"{{"id":"A","creditor_member":1,"currency":"KWD",{field}}}"#);
            parse_rows(&text, &options).map(|rows| rows[0].unsigned.as_ref().get_amount_minor())
        };
        assert!(
            parse_amount(r#""amount_minor":125.000"#)
                .unwrap_err()
                .contains("has decimals")
        );
        assert_eq!(parse_amount(r#""amount":1.125"#), Ok(1125));
        assert_eq!(parse_amount(r#""amount":1.5"#), Ok(1500));
    }
}

#[test]
fn a_line_above_the_header_is_skipped_unless_it_resembles_a_row() {
    let format_file = |title| format!("{title}\nid,creditor_member,amount,currency\nA,1,5,EUR\n");
    for title in [
        "Payment run,2027-01-09,Prepared by Anna,",
        "Payments of Saturday, January 9, 2027",
    ] {
        assert_eq!(parse_amounts(&format_file(title)), Ok(vec![500]));
    }
    for row in ["B,1,5,EUR", "B,1,5,EURO", "B,one,$5,usd"] {
        assert_refused(&format_file(row), "line 1 may be a transfer");
    }
}

#[test]
fn a_date_that_a_spreadsheet_saved_is_read_if_it_is_unambiguous() {
    let options = InputOptions {
        date_ms: None,
        ..get_default_options()
    };
    let parse_date = |date: &str| {
        let text = format!("id,creditor_member,amount,currency,date\nA,1,5,EUR,{date}");
        parse_rows(&text, &options).map(|rows| rows[0].date_ms)
    };
    let expected = parse_date("2026-12-31").unwrap();
    for date in [
        "31-12-2026",
        "2026.12.31",
        "2026-12-31 00:00",
        "12/31/2026 0:00",
        "\"Thursday, December 31, 2026\"",
    ] {
        assert_eq!(parse_date(date), Ok(expected), "{date}");
    }
    for date in [
        "01-02-2027",
        "27-01-06",
        "2026.12.3",
        "2026-12-31 10:00",
        "\"Friday, December 31, 2026\"",
    ] {
        assert!(parse_date(date).is_err(), "{date}");
    }
}

#[test]
fn a_misdecoded_value_is_refused_if_it_determines_the_id() {
    let cases: std::collections::HashMap<String, Vec<String>> =
        serde_json::from_str(include_str!("../misdecoding_cases.json")).unwrap();
    for reference in cases.values().flatten() {
        parse_amounts(&format_reference_file(reference)).unwrap();
    }
    for original in &cases["originals"] {
        let (windows_text, ..) = encoding_rs::WINDOWS_1252.decode(original.as_bytes());
        for value in [
            windows_text.into_owned(),
            original.bytes().map(char::from).collect(),
            original.replace(|character: char| !character.is_ascii(), "\u{fffd}"),
        ] {
            let (text, id) = (
                format_reference_file(&value),
                parse_id(&value, true).unwrap(),
            );
            assert_refused(&text, &Uuid::from_bytes(id).to_string());
            let rows = parse_rows(&text, &get_lookup_options()).unwrap();
            assert_eq!(rows[0].get_key().id, id);
            let header = "creditor_member,amount,currency,remittance";
            let text = format!("{header}\n1,5,EUR,{value}\n");
            let error = parse_rows(&text, &get_batch_options("january")).unwrap_err();
            assert!(error.contains("add an id column"), "{error}");
            parse_amounts(&format!("id,{header}\nA,1,5,EUR,{value}\n")).unwrap();
        }
    }
}

#[test]
fn a_utf_8_row_is_refused_in_a_file_with_another_encoding() {
    for (label, utf_8_reference, references) in [
        ("windows-1252", "Müller-1", ["Köhler-2", "JOSÉ’S"]),
        ("windows-1250", "Łódź-1", ["Kraków-2", "SPÓŁKA"]),
        ("windows-1251", "Счёт-1", ["Счёт-2", "ЛІ-3"]),
        ("gbk", "发票-1", ["发票-2", "小-3"]),
    ] {
        let options = InputOptions {
            encoding: Some(label.into()),
            ..get_default_options()
        };
        let text = format_reference_file(references[0]) + references[1] + ",1,5,EUR\n";
        let encoding = encoding_rs::Encoding::for_label(label.as_bytes()).unwrap();
        let mut bytes = encoding.encode(&text).0.into_owned();
        TransferFile::parse(&bytes, &GENESIS, &options).unwrap();
        bytes.extend(format!("{utf_8_reference},1,5,EUR\n").bytes());
        let error = TransferFile::parse(&bytes, &GENESIS, &options).unwrap_err();
        let expected = format!("looks like the UTF-8 of {utf_8_reference:?}");
        assert!(error.to_string().contains(&expected), "{error}");
    }
}

#[test]
fn rows_without_ids_that_differ_only_before_normalization_are_refused() {
    let mut options = get_batch_options("refunds");
    let format_file = |first, second| {
        format!(
            "creditor_member,amount,currency,creditor_account\n1,5,EUR,{first}\n1,5,EUR,{second}\n"
        )
    };
    for (first, second) in [("12345", "0012345"), ("A B", "A  B"), ("ü", "u\u{308}")] {
        options.is_lookup = false;
        let error = parse_rows(&format_file(first, second), &options).unwrap_err();
        assert!(error.contains("ids depend on their order"), "{error}");
        let equal_rows = parse_rows(&format_file(second, second), &options).unwrap();
        options.is_lookup = true;
        let rows = parse_rows(&format_file(first, second), &options).unwrap();
        assert!((rows.iter().map(Row::get_key)).eq(equal_rows.iter().map(Row::get_key)));
    }
}

/// A limit: `journal/bugs/kb238-misdecoded-references.md`.
#[test]
#[should_panic = "the converted reference has a new id"]
fn a_reference_that_lost_its_diacritics_is_not_a_new_payment() {
    let id = parse_id("Łódź-1", false).unwrap();
    let result = parse_rows(&format_reference_file("Lodz-1"), &get_default_options());
    let has_new_id = result.is_ok_and(|rows| rows[0].get_key().id != id);
    assert!(!has_new_id, "the converted reference has a new id");
}
