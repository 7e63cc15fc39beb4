//! Input that would be paid with another amount, account, date or id than its author meant.

use delmora_banking::input::Row;
use delmora_banking::reference::parse_lookup_reference;
use uuid::Uuid;

use super::files::GENESIS;
use super::*;

pub fn parse_rows(text: &str, options: &InputOptions) -> Result<Vec<Row>, String> {
    TransferFile::parse(text.as_bytes(), &GENESIS, options)
        .map(|file| file.rows)
        .map_err(|error| error.to_string())
}

pub fn parse_amounts(text: &str) -> Result<Vec<u64>, String> {
    let rows = parse_rows(text, &get_default_options())?;
    Ok(Vec::from_iter(
        rows.iter()
            .map(|row| row.unsigned.as_ref().get_amount_minor()),
    ))
}

#[track_caller]
pub fn assert_refused(text: &str, expected: &str) {
    let error = parse_amounts(text).expect_err(text);
    assert!(
        error.contains(expected),
        "expected {expected:?} in {error:?}"
    );
}

pub fn get_lookup_options() -> InputOptions {
    InputOptions {
        is_lookup: true,
        ..get_default_options()
    }
}

pub fn format_reference_file(reference: &str) -> String {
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
    let text = format!("{header}\n\"A\"\"e\" ,\"1\",\"12 \",EUR,27\" écran\nB,1,5,EUR,\"\"\n");
    assert_eq!(parse_amounts(&text), Ok(vec![1200, 500]));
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
        parse_date("20270111\n").unwrap(),
        parse_date("2027-1-11\n").unwrap()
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
        "URN:UUID:1194C1A0-7E5B-4C3E-9F10-3D2A5B6C7D8E",
        "INV-\u{50000}",
    ] {
        let text = format_reference_file(reference);
        let id = parse_lookup_reference(reference, true).unwrap();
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
            &Uuid::from_bytes(parse_lookup_reference(reference, true).unwrap()).to_string(),
        );
        parse_rows(&text, &get_lookup_options()).unwrap();
    }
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

/// KB42.
#[test]
fn another_unquoted_delimiter_and_space_is_refused_in_a_row_without_its_last_field() {
    for delimiter in [";", "|"] {
        let text = format!("{ACCOUNT_HEADER}\nA,1,EUR,12.00,Smith, John\n");
        assert_refused(
            &text.replace(',', delimiter),
            "may be one value or two fields",
        );
    }
}

/// KB42. The account `Smith` with the remittance `John` has the same bytes.
#[test]
#[should_panic = "the shifted row is accepted"]
fn an_unquoted_comma_in_an_account_is_refused_in_a_row_without_its_last_field() {
    let text = format!("{ACCOUNT_HEADER}\nA,1,EUR,12.00,Smith,John\n");
    assert!(parse_amounts(&text).is_err(), "the shifted row is accepted");
}

/// KB890.
#[test]
fn a_row_that_may_be_commented_out_is_refused() {
    let format_file = |first, second| {
        format!("id,creditor_member,amount,currency\n{first},1,5,EUR\n{second},1,6,EUR\n")
    };
    for (first, second) in [
        ("#INV-1", "INV-2"),
        (" # INV-1", "INV-2"),
        ("//INV-1", "INV-2"),
        ("#\"INV-1\"", "\"INV-2\""),
        ("##1001", "#1002"),
        ("#\"#1001\"", "\"#1002\""),
        ("# \"INV-1\"", "# \"INV-2\""),
    ] {
        let text = format_file(first, second);
        assert_refused(&text, "line 2: the row may be commented out");
        parse_rows(&text, &get_lookup_options()).unwrap();
    }
    for (first, second) in [
        ("#1001", "#1002"),
        ("\"#1001\"", "INV-2"),
        ("\"#1001\"", "#1002"),
    ] {
        assert_eq!(
            parse_amounts(&format_file(first, second)),
            Ok(vec![500, 600])
        );
    }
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
        parse_lookup_reference("\"A\"", false).unwrap(),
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
        let text = format!("id,creditor_member,amount,currency,date\nA,1,5,EUR,{date}\n");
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
        "2026-12-31 10:00",
        "\"Friday, December 31, 2026\"",
    ] {
        assert!(parse_date(date).is_err(), "{date}");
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
