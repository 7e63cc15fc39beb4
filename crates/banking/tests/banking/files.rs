use std::collections::BTreeSet;
use std::sync::LazyLock;

use delmora_banking::input::Column;
use delmora_banking::submit::write_rows;
use delmora_types::Parameters;
use delmora_types::dealer::deal_network;
use uuid::Uuid;

use super::*;

pub static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    let locations: Vec<_> = (1..=4)
        .map(|port| ("us-east", format!("127.0.0.1:{port}")))
        .collect();
    deal_network(1, Parameters::new(1), &locations, 3)
        .unwrap()
        .genesis
});

const PLAIN: &str = "creditor_member,amount,currency,creditor_account,remittance\n1,1234.5,EUR,007,\"Café, two\nlines\"\n2,3,JPY,A,\n2,3,JPY,A,\n";

fn collect_transfers(bytes: &[u8], options: &InputOptions) -> BTreeSet<Vec<u8>> {
    TransferFile::parse(bytes, &GENESIS, options)
        .unwrap()
        .rows
        .iter()
        .map(|row| row.unsigned.as_bytes().to_vec())
        .collect()
}

fn collect_ids(text: &str, options: &InputOptions) -> BTreeSet<Uuid> {
    let rows = TransferFile::parse(text.as_bytes(), &GENESIS, options)
        .unwrap()
        .rows;
    rows.iter()
        .map(|row| Uuid::from_bytes(row.unsigned.as_ref().get_id()))
        .collect()
}

#[test]
fn reads_the_values_and_lines_of_a_plain_file() {
    let rows = parse_text(&GENESIS, PLAIN).rows;
    let first = rows[0].unsigned.as_ref();
    assert_eq!(
        (
            first.get_amount_minor(),
            first.get_creditor_account(),
            first.get_remittance()
        ),
        (123_450, "007", "Café, two\nlines")
    );
    assert_eq!(rows[1].unsigned.as_ref().get_amount_minor(), 3);
    assert_eq!(
        rows.iter().map(|row| row.line).collect::<Vec<_>>(),
        [2, 4, 5]
    );
}

#[test]
fn saved_reordered_and_converted_files_yield_the_same_transfers() {
    let options = get_batch_options("january");
    let expected = collect_transfers(PLAIN.as_bytes(), &options);
    assert_eq!(expected.len(), 3);
    let spreadsheet = "\u{feff}sep=;\r\nPayments;;;;;\r\n\r\nCurrency;Creditor Member; Amount ;Remittance;Creditor account;\r\n\
        JPY;2;3;;A;\r\n;;;;;\r\neur;1;1.234,50;\"Café, two\r\nlines\";007;\r\nJPY; 2;3,00;;A;";
    let utf16: Vec<u8> = spreadsheet
        .replace(';', "\t")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let json_lines = r#"{"creditor_member": 1, "amount": 1234.50, "currency": "EUR", "creditor_account": "007", "remittance": "Café, two\nlines"}
        {"creditor_member": "2", "amount_minor": "3", "currency": "JPY", "creditor_account": "A", "remittance": null}

        {"creditor_member": 2, "amount_minor": 3, "currency": "JPY", "creditor_account": "A"}"#;
    let mut dry_run = Vec::new();
    write_rows(&parse_text(&GENESIS, PLAIN).rows, &mut dry_run).unwrap();
    assert_eq!(
        collect_transfers(&dry_run, &get_default_options()),
        expected
    );
    for variant in [
        spreadsheet.as_bytes(),
        &utf16,
        json_lines.as_bytes(),
        PLAIN.replace('\n', "\r").as_bytes(),
    ] {
        assert_eq!(collect_transfers(variant, &options), expected);
    }
    let latin: Vec<u8> = PLAIN.chars().map(|character| character as u8).collect();
    assert!(
        TransferFile::parse(&latin, &GENESIS, &options)
            .unwrap_err()
            .to_string()
            .starts_with("line 2 is not valid UTF-8")
    );
    let options = InputOptions {
        encoding: Some("windows-1252".into()),
        ..options
    };
    assert_eq!(collect_transfers(&latin, &options), expected);
    let error = TransferFile::parse(PLAIN.as_bytes(), &GENESIS, &options).unwrap_err();
    assert!(error.to_string().ends_with("omit --encoding"), "{error}");
}

#[test]
fn ids_survive_lossy_saving_and_change_with_the_batch_id() {
    let options = get_batch_options("january");
    let expected = collect_ids(PLAIN, &options);
    assert_eq!(
        collect_ids(
            &PLAIN
                .replace("007", "7")
                .replace("é", "e\u{301}")
                .replace("two\n", "two "),
            &options
        ),
        expected
    );
    assert!(
        collect_ids(
            PLAIN,
            &InputOptions {
                batch_id: Some("february".into()),
                ..options
            }
        )
        .is_disjoint(&expected)
    );
}

#[test]
fn the_point_of_a_json_number_is_always_decimal() {
    let text = r#"{"creditor_member": 1, "amount": 1.234, "currency": "KWD"}"#;
    assert_eq!(
        parse_text(&GENESIS, text).rows[0]
            .unsigned
            .as_ref()
            .get_amount_minor(),
        1234
    );
    let options = InputOptions {
        decimal_separator: Some("comma".parse().unwrap()),
        ..get_batch_options("january")
    };
    let file = TransferFile::parse(text.as_bytes(), &GENESIS, &options).unwrap();
    assert_eq!(file.rows[0].unsigned.as_ref().get_amount_minor(), 1234);
}

/// A change of these values would pay every old file again.
#[test]
fn id_derivations_are_pinned() {
    let get_id = |text, options| collect_ids(text, &options).first().unwrap().to_string();
    assert_eq!(
        get_id(
            "creditor_member,amount,currency\n1,5,EUR",
            get_batch_options("")
        ),
        "a53bc521-f6a3-82ae-a701-0a44ff14977b"
    );
    assert_eq!(
        get_id(
            "id,creditor_member,amount,currency\nINV-7,1,5,EUR",
            get_default_options()
        ),
        "9b4dbd67-7833-803b-a3dd-ce69c5eb7131"
    );
}

#[test]
fn bad_input_is_named_by_line_and_field() {
    let header = "id,creditor_member,amount,currency,remittance\n";
    let row_cases = [
        (
            "A,1,5,EUR,\n\n\nB,1,\"1,234\",EUR,",
            "line 5: amount: \"1,234\" is ambiguous",
        ),
        ("A,1,-5,EUR,", "line 2: amount:"),
        (
            "A,1,5.5,JPY,",
            "line 2: amount: \"5.5\" has more than 0 decimals",
        ),
        (
            "A,1,5,EUX,",
            "line 2: invalid currency: \"EUX\" is not an ISO 4217 code",
        ),
        (
            "A,9,5,EUR,",
            "line 2: creditor_member: member 9 does not exist",
        ),
        ("A,1,,EUR,", "line 2: amount: a value is required"),
        (
            "1,1,5,EUR,\n1,1,6,EUR,",
            "line 3: id: \"1\" repeats the id of line 2",
        ),
        ("A,1,5,EUR,\n,1,5,EUR,", "line 3: id: some rows have an id"),
        (
            "2027-01,1,5,EUR,",
            "line 2: id: \"2027-01\" looks like a date",
        ),
        (
            ",1,5,EUR,January 2027",
            "line 2: remittance: a spreadsheet would rewrite",
        ),
        (
            "A,1,5,EUR,1.23457E+17",
            "line 2: remittance: \"1.23457E+17\" is a number that a spreadsheet has rounded",
        ),
        (
            "A,1,5,50,EUR,x",
            "line 2: field 6 (\"x\") has no column name",
        ),
        ("A,1,5", "line 2: expected 5 fields, found 3"),
        (
            "A,1,5,EUR,\"x\nB,1,5,EUR,y\n",
            "line 2: a quotation mark is not closed",
        ),
        (
            &format!("A,1,5,EUR,{}", "x".repeat(4097)),
            "line 2: invalid remittance: 4097 bytes",
        ),
        ("", "no transfer rows"),
        (",1,5,EUR,Rent", "the rows have no id"),
        ("000777,1,5,EUR,", "line 2: id: \"000777\" is ambiguous"),
        (
            "A,1,1,EUR,\"Monitor 27\nB,1,2,EUR,rent\nC,1,3,EUR,Monitor 24\"",
            "line 2: a quoted value runs through line 4",
        ),
        (
            "\"A,1,1,EUR,x\nB\",1,2,EUR,y",
            "line 2: a quoted value runs through line 3",
        ),
    ];
    let file_cases = [
        ("", "no header"),
        (
            "id,creditor_member,amount_minor,currency\nA,1,5,ERU",
            "line 2: invalid currency",
        ),
        ("PK\u{3}\u{4}", "save the sheet as CSV"),
        (
            "creditor_member,amount,currency,remitance\n1,5,EUR,x",
            "line 1: column \"remitance\" is unknown",
        ),
        (
            "creditor_member,amount,Amount,currency\n1,5,6,EUR",
            "line 1: column \"Amount\" appears twice",
        ),
        (
            "1,5,EUR\ncreditor_member,amount,currency\n1,6,EUR",
            "line 1 may be a transfer",
        ),
        (
            "creditor_member,amount_minor,currency\n1,12.00,EUR",
            "line 2: amount_minor: \"12.00\" has decimals",
        ),
        (
            "creditor_member,amount,amount_minor,currency\n1,12,12,EUR",
            "line 2: amount: it is 1200 minor units",
        ),
        (
            "{\"creditor_member\":1,\"amount\":1,\"amount\":2,\"currency\":\"EUR\"}",
            "line 1: column \"amount\" appears twice",
        ),
        (
            "{\"creditor_member\":1,\"amount\":1,\"currency\":\"EUR\"}\n{\"creditor_member\":",
            "line 2: expected one JSON object",
        ),
    ];
    let row_cases = row_cases.map(|(rows, expected)| (format!("{header}{rows}\n"), expected));
    for (text, expected) in row_cases
        .into_iter()
        .chain(file_cases.map(|(text, expected)| (text.to_owned(), expected)))
    {
        let error = TransferFile::parse(text.as_bytes(), &GENESIS, &get_default_options())
            .unwrap_err()
            .to_string();
        assert!(
            error.contains(expected),
            "expected {expected:?} in {error:?}"
        );
    }
}

#[test]
fn three_decimals_follow_the_separator_of_the_file() {
    for (delimiter, amounts, expected) in [
        (",", &["1.250", "0.500", "1234.500"][..], Some(1250)),
        (",", &["1.250"], Some(1250)),
        (";", &["1,250", "0,500"], Some(1250)),
        (";", &["1.250", "0.500"], Some(1250)),
        (";", &["1.250"], None),
        (";", &["1.250", "0,500"], None),
        (";", &["1.250", "0,500", "0.500"], None),
        (",", &["\"1,250\""], None),
    ] {
        let mut text = ["creditor_member", "currency", "amount"].join(delimiter);
        text.extend(
            amounts
                .iter()
                .map(|amount| ["\n1", "KWD", amount].join(delimiter)),
        );
        text.push('\n');
        let file = TransferFile::parse(text.as_bytes(), &GENESIS, &get_batch_options("january"));
        let amount_minor = file
            .ok()
            .map(|file| file.rows[0].unsigned.as_ref().get_amount_minor());
        assert_eq!(amount_minor, expected, "{text}");
    }
}

#[test]
fn spreadsheet_rules_do_not_apply_to_arguments() {
    for id in ["2027-01", "12345678901234567890"] {
        let fields = [
            (Column::Id, id),
            (Column::CreditorMember, "1"),
            (Column::Amount, "1.250"),
            (Column::Currency, "KWD"),
        ];
        let file = TransferFile::from_fields(&fields, &GENESIS, &get_default_options()).unwrap();
        assert_eq!(file.rows[0].unsigned.as_ref().get_amount_minor(), 1250);
    }
}

/// A later deadline for the same date would let an old file be paid again.
#[test]
fn the_date_fixes_the_deadline() {
    const DATE_MS: u64 = 1_799_971_200_000;
    const HOUR_MS: u64 = 3_600_000;
    let parse_expiry = |rows: &str| {
        let text = format!("date;expires_at_ms;creditor_member;amount;currency\n{rows};1;5;EUR");
        let options = InputOptions {
            date_ms: None,
            ..get_batch_options("january")
        };
        TransferFile::parse(text.as_bytes(), &GENESIS, &options)
            .map(|file| file.rows[0].unsigned.as_ref().get_expires_at_ms())
            .map_err(|error| error.to_string())
    };
    for date in [
        "2027-01-15",
        "2027-01-15T09:00:00+09:00",
        "2027/01/15",
        "20270115",
        "2027-01-15 00:00:00",
        "15.01.2027",
        "15/01/2027",
        "1/15/2027",
        "15-Jan-2027",
        "January 15, 2027",
    ] {
        assert_eq!(
            parse_expiry(&format!("{date};")),
            Ok(DATE_MS + 63 * HOUR_MS),
            "{date}"
        );
    }
    for (stated_hours, expected_hours) in [(1, 1), (72, 72), (73, 63)] {
        let row = format!("2027-01-15;{}", DATE_MS + stated_hours * HOUR_MS);
        assert_eq!(parse_expiry(&row), Ok(DATE_MS + expected_hours * HOUR_MS));
    }
    for (rows, expected) in [
        ("01/02/2027;", "ambiguous; write 2027-02-01 or 2027-01-02"),
        ("15/01/27;", "expected a time with an offset"),
        ("2027-01-15T09:00;", "expected a time with an offset"),
        (
            "2027-01-15;;1;5;EUR\n2027-02-15;",
            "line 3: an earlier row differs only in its date",
        ),
    ] {
        let error = parse_expiry(rows).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

proptest::proptest! {
    #[test]
    fn arbitrary_rows_yield_transfers_or_an_error(rows in "([0-2]|EUR|[,;\"\n\r .é{}]){0,40}") {
        let text = format!("creditor_member,amount,currency,remittance\n{rows}");
        if let Ok(file) = TransferFile::parse(text.as_bytes(), &GENESIS, &get_batch_options("january")) {
            assert!(file.rows.iter().all(|row| row.unsigned.as_ref().get_currency() == "EUR"));
        }
    }
}
