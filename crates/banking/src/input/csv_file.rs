//! CSV as spreadsheets save it.

use std::borrow::Cow;

use anyhow::{Result, anyhow, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};
use delmora_types::currency::{check_currency_code, get_decimal_count};

use super::collector::RowCollector;
use super::column::{Column, TEXT_COLUMNS};
use super::comments::CommentCheck;
use super::options::InputOptions;
use super::padded_quotes::unquote_padded_value;
use crate::amount::is_decimal_number;
use crate::reference::is_integer;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many lines are searched for the header.
const MAX_HEADER_LINE: usize = 50;
/// The fields of the shortest valid row.
const MIN_ROW_FIELD_COUNT: usize = 3;

pub(super) fn read_rows(text: &str, collector: &mut RowCollector<'_>) -> Result<()> {
    let (title_line_count, offset, delimiter) = find_header(text)?;
    collector.csv_delimiter = Some(delimiter);
    let table = &text[offset..];
    let mut reader = create_reader(table, delimiter);
    let (mut header, mut record) = (StringRecord::new(), StringRecord::new());
    reader.read_record(&mut header)?;
    let columns = Column::resolve_names(header.iter(), collector.options)
        .map_err(|error| anyhow!("line {}: {error}", title_line_count + 1))?;
    let named_count = header
        .iter()
        .enumerate()
        .filter(|(_, name)| !name.trim().is_empty())
        .last()
        .map_or(0, |(index, _)| index + 1);
    collector.is_export =
        collector.options.is_lookup && header.iter().take(2).eq(["slot", "timestamp"]);
    let find_column = |column| columns.iter().position(|other| *other == Some(column));
    let [amount_index, currency_index] = [Column::Amount, Column::Currency].map(find_column);
    let last_column = columns[named_count - 1];
    // An unquoted delimiter shifts the later values to the right. That is always detected if it
    // moves the currency, or moves a required value out of the named columns.
    let can_hide_shift = currency_index.is_none_or(|index| index + 2 < named_count)
        && !matches!(
            last_column,
            Some(Column::CreditorMember | Column::Amount | Column::AmountMinor)
        );
    // A lookup pays nothing, and a control sum detects any amount that was cut at a comma.
    let checks_whole_amounts =
        !collector.options.is_lookup && collector.options.control_sum.is_none();
    let (mut first_field_count, mut comments) = (None, CommentCheck::default());
    while reader.read_record(&mut record)? {
        if count_filled_fields(&record) == 0 {
            continue;
        }
        // The reader's position precedes any empty lines that it skipped.
        let position = record.position().expect("a read record has a position");
        let source = &table[position.byte() as usize..reader.position().byte() as usize];
        let line = title_line_count
            + position.line()
            + source.bytes().take_while(|byte| *byte == b'\n').count() as u64;
        let is_unnamed = |index: usize| header.get(index).is_none_or(|name| name.trim().is_empty());
        let is_multiline = record.as_slice().contains('\n');
        let get_field = |index: Option<usize>| record.get(index?).map(str::trim);
        let expected_count = *first_field_count.get_or_insert(if record.len() == named_count {
            named_count
        } else {
            header.len()
        });
        let values = list_values(source, &record, &columns, collector.options.is_lookup);
        let result = if is_multiline && source.matches('"').count() % 2 == 1 {
            Err("a quotation mark is not closed".into())
        } else if is_multiline
            && !collector.is_export
            && count_row_lines(source, delimiter, named_count) > 1
        {
            Err(format!(
                "a quoted value runs through line {} and contains what looks like another row; remove the stray quotation mark, or use JSON Lines for such text",
                line + record.as_slice().matches('\n').count() as u64
            ))
        } else if let Some(index) = find_misquoted_field(source, &record) {
            Err(format!(
                "field {} starts with a quotation mark but does not end with its closing one; quote the whole value, and double each quotation mark in it",
                index + 1
            ))
        } else if let Err(error) = &values {
            Err(error.clone())
        } else if let Some((index, value)) = record
            .iter()
            .enumerate()
            .find(|(index, value)| is_unnamed(*index) && !value.trim().is_empty())
        {
            Err(format!(
                "field {} ({value:?}) has no column name; quote values that contain {:?}",
                index + 1,
                char::from(delimiter)
            ))
        } else if record.len() < named_count {
            Err(format!(
                "expected {named_count} fields, found {}",
                record.len()
            ))
        } else if can_hide_shift && record.len() != expected_count {
            Err(format!(
                "expected {expected_count} fields, found {}; quote values that contain {:?}, and give the header and every row the same number of fields",
                record.len(),
                char::from(delimiter)
            ))
        } else if let Some(amount) = [amount_index, find_column(Column::AmountMinor)]
            .into_iter()
            .flatten()
            .filter(|index| delimiter == b',' && !is_pair_quoted(source, &record, *index))
            .find_map(|index| {
                find_split_amount(&record, index).or_else(|| {
                    let currency = get_field(currency_index).filter(|_| checks_whole_amounts)?;
                    find_split_whole_amount(&record, &columns[..named_count], index, currency)
                })
            })
        {
            Err(format!(
                "amount: {amount} may be one amount or two fields; if it is one, write it without a comma and keep all {named_count} fields; otherwise put the first field in quotation marks"
            ))
        } else if delimiter != b'\t'
            && !collector.options.is_lookup
            && let Some(text) = find_split_text(source, &record, &columns[..named_count], delimiter)
        {
            Err(format!(
                "{text:?} may be one value or two fields; if it is one, quote it and keep all {named_count} fields; otherwise remove the space after the delimiter"
            ))
        } else if record.len() == named_count
            && !source.ends_with('\n')
            && let Some(column) = last_column
            && let Err(error) = check_last_value(source, &record, column, collector.options)
        {
            Err(error)
        } else {
            let values = values.iter().flatten();
            collector.add_fields(
                line,
                values.map(|(column, value)| (*column, value.as_ref())),
            )
        };
        collector.record_result(line, result);
        comments.add_row(line, source);
    }
    if !collector.options.is_lookup {
        for (line, error) in comments.iter_errors() {
            collector.record_result(line, Err(error));
        }
    }
    Ok(())
}

/// Refuses the value of `column` at the end of a file without a final newline, unless a cut in it
/// would be detected (F3).
fn check_last_value(
    source: &str,
    record: &StringRecord,
    column: Column,
    options: &InputOptions,
) -> Result<(), String> {
    let (value, rest) = (iter_field_sources(source, record).last()).unwrap_or_default();
    let is_quoted = (rest.trim().strip_prefix('"')).is_some_and(|rest| rest.ends_with('"'));
    let is_amount = matches!(column, Column::Amount | Column::AmountMinor);
    // A cut inside a doubled quotation mark looks complete, and only a text can have one.
    let may_be_cut_in_escape =
        column == Column::Id || (TEXT_COLUMNS.contains(&column) && !options.is_lookup);
    if (is_quoted && !may_be_cut_in_escape)
        || column == Column::Currency
        || (is_amount && options.control_sum.is_some())
    {
        return Ok(());
    }
    Err(format!(
        "the file may be cut: it ends in the {} {value:?} without a final newline. If it is complete, add that newline{}; otherwise copy or export it again",
        column.get_name(),
        if is_amount {
            " or pass --control-sum"
        } else {
            ""
        }
    ))
}

/// Iterates over the values of `record`, each with the part of `source` that starts at its field.
fn iter_field_sources<'a>(
    source: &'a str,
    record: &'a StringRecord,
) -> impl Iterator<Item = (&'a str, &'a str)> {
    let mut rest = source.trim_start_matches('\n');
    record.iter().map(move |value| {
        let (field_source, mut length) = (rest, value.len());
        if rest.starts_with('"') {
            length += value.matches('"').count() + 2;
        }
        rest = rest.get(length + 1..).unwrap_or_default();
        (value, field_source)
    })
}

/// Returns the values of the known `columns`.
fn list_values<'a>(
    source: &'a str,
    record: &'a StringRecord,
    columns: &[Option<Column>],
    is_lookup: bool,
) -> Result<Vec<(Column, Cow<'a, str>)>, String> {
    let has_id = (columns.iter().zip(record))
        .any(|(column, value)| *column == Some(Column::Id) && !value.trim().is_empty());
    (columns.iter().zip(iter_field_sources(source, record)))
        .filter_map(|(column, field)| Some(((*column)?, field)))
        .map(|(column, (value, rest))| match rest.starts_with('"') {
            true => Ok((column, value.into())),
            false => Ok((
                column,
                unquote_padded_value(column, value, has_id, is_lookup)?,
            )),
        })
        .collect()
}

/// Returns the index of a field such as `"12"34`, which the reader joins, or `"12`, which it closes.
fn find_misquoted_field(source: &str, record: &StringRecord) -> Option<usize> {
    iter_field_sources(source, record).position(|(value, rest)| {
        rest.strip_prefix('"').is_some_and(|quoted| {
            let tail = quoted.strip_prefix(&value.trim_end().replace('"', "\"\""));
            !tail.is_some_and(|tail| tail.trim_start().starts_with('"'))
        })
    })
}

/// Returns an amount such as `1,250.00` that occupies the field `index` and the next one.
fn find_split_amount(record: &StringRecord, index: usize) -> Option<String> {
    let (head, tail) = (
        record.get(index)?.trim_start(),
        record.get(index + 1)?.trim_end(),
    );
    let (group, fraction) = tail.split_once('.')?;
    let is_split = [head, group, fraction].into_iter().all(is_integer)
        && head.len() <= 3
        && group.len() == 3
        && fraction.len() <= 3;
    is_split.then(|| format!("{head},{tail}"))
}

/// Returns an amount such as `12,50` or `1,250` in the field `index` and the next one, if the record is
/// also a row with that amount and without its empty last field.
fn find_split_whole_amount(
    record: &StringRecord,
    columns: &[Option<Column>],
    index: usize,
    currency: &str,
) -> Option<String> {
    let (head, tail) = (
        record.get(index)?.trim_start(),
        record.get(index + 1)?.trim_end(),
    );
    if !is_integer(tail) {
        return None;
    }
    let is_group = |group: &str| group.len() == 3 && is_integer(group);
    let decimal_count = get_decimal_count(&currency.to_ascii_uppercase())?;
    // In a currency with three decimals, `12.500` is no whole amount.
    let is_separator = |character| {
        " '\u{a0}\u{202f}".contains(character) || (character == '.' && decimal_count < 3)
    };
    let mut groups = head.split(is_separator);
    let is_whole = groups.next().is_some_and(is_integer) && groups.all(is_group);
    let is_fraction = columns[index] == Some(Column::Amount) && tail.len() <= decimal_count;
    let is_split = is_whole
        && (is_fraction || (head.len() <= 3 && is_group(tail)))
        && can_join_fields(record, columns, index);
    is_split.then(|| format!("{head},{tail}"))
}

/// Returns a text such as `Smith, John` in two unquoted text fields, if the record is also a row with
/// that text and without its empty last field. If other fields start with a space too, it is padding.
fn find_split_text(
    source: &str,
    record: &StringRecord,
    columns: &[Option<Column>],
    delimiter: u8,
) -> Option<String> {
    let has_space = |field: &str| field.starts_with(' ') && !field.trim().is_empty();
    let is_text =
        |column: &Option<Column>| column.is_some_and(|column| TEXT_COLUMNS.contains(&column));
    let is_padded =
        || (columns.iter().zip(record)).any(|(column, field)| !is_text(column) && has_space(field));
    let is_split = |index: &usize| {
        has_space(&record[index + 1])
            && is_text(&columns[*index])
            && !record[*index].trim().is_empty()
            && !is_padded()
            && !is_pair_quoted(source, record, *index)
            && can_join_fields(record, columns, *index)
    };
    let index = (0..columns.len() - 1).find(is_split)?;
    let delimiter = char::from(delimiter);
    Some(format!(
        "{}{delimiter}{}",
        &record[index],
        &record[index + 1]
    ))
}

/// Returns whether each column after `index` accepts the value of its right neighbor.
fn can_join_fields(record: &StringRecord, columns: &[Option<Column>], index: usize) -> bool {
    (index + 1..columns.len()).all(|column_index| {
        let next_field = record.get(column_index + 1).unwrap_or_default().trim();
        match columns[column_index] {
            None => true,
            Some(Column::Id) => !next_field.is_empty(),
            Some(Column::CreditorMember | Column::DebtorMember) => is_integer(next_field),
            Some(column) => {
                TEXT_COLUMNS.contains(&column) || record[column_index].trim().is_empty()
            }
        }
    })
}

/// Returns whether the field `index` or the next one is quoted in `source`, which has no misquoted field.
fn is_pair_quoted(source: &str, record: &StringRecord, index: usize) -> bool {
    (iter_field_sources(source, record).skip(index).take(2)).any(|(_, rest)| rest.starts_with('"'))
}

/// Counts the lines of one record that could be rows if its quotation marks were text: they have
/// enough fields, and a number among them.
fn count_row_lines(source: &str, delimiter: u8, field_count: usize) -> usize {
    let is_row = |line: &&str| {
        let mut fields = line.split(char::from(delimiter));
        fields.clone().count() >= field_count
            && fields.any(|field| field.trim_matches([' ', '\t', '"']).parse::<u32>().is_ok())
    };
    source.lines().filter(is_row).count()
}

fn create_reader(text: &str, delimiter: u8) -> Reader<&[u8]> {
    ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
}

fn count_filled_fields(record: &StringRecord) -> usize {
    record
        .iter()
        .filter(|value| !value.trim().is_empty())
        .count()
}

/// Returns whether `record` has enough fields, with a currency or with two numbers for a member and an amount.
fn is_possible_row(record: &StringRecord) -> bool {
    let mut values = record.iter().map(|value| value.trim().trim_matches('"'));
    count_filled_fields(record) >= MIN_ROW_FIELD_COUNT
        && (values
            .clone()
            .filter(|value| is_decimal_number(value))
            .count()
            >= 2
            || values.any(|value| check_currency_code(&value.to_ascii_uppercase()).is_ok()))
}

/// Returns the number of lines above the header, its byte offset and its delimiter.
fn find_header(text: &str) -> Result<(u64, usize, u8)> {
    let split_line = |line: &str, delimiter| {
        create_reader(line, delimiter)
            .records()
            .flatten()
            .next()
            .unwrap_or_default()
    };
    let lines: Vec<&str> = text.split_inclusive('\n').take(MAX_HEADER_LINE).collect();
    for (index, line) in lines.iter().enumerate() {
        let is_header = |delimiter: &u8| {
            split_line(line, *delimiter)
                .iter()
                .any(|name| Column::find_by_name(name) == Some(Column::CreditorMember))
        };
        let Some(delimiter) = DELIMITERS.into_iter().find(is_header) else {
            continue;
        };
        for (title_index, title) in lines[..index].iter().enumerate() {
            ensure!(
                !is_possible_row(&split_line(title, delimiter)),
                "line {} may be a transfer but precedes the header on line {}; move the header to the top",
                title_index + 1,
                index + 1
            );
        }
        return Ok((
            index as u64,
            lines[..index].iter().map(|title| title.len()).sum(),
            delimiter,
        ));
    }
    bail!(
        "no header with a creditor_member column in the first {MAX_HEADER_LINE} lines; expected a line such as id,creditor_member,amount,currency"
    )
}
