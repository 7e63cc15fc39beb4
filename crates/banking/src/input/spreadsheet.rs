//! Text that a spreadsheet converts to another type when it opens a CSV file, and saves differently.

use delmora_types::currency::get_decimal_count;
use unicode_normalization::UnicodeNormalization;
use uuid::Uuid;

use crate::amount::is_decimal_number;
use crate::reference::is_integer;

/// The significant digits that spreadsheets keep.
const MAX_EXACT_DIGITS: usize = 15;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
/// A leading apostrophe marks a cell as text and may be removed. The others start a formula.
const CELL_PREFIXES: [char; 5] = ['=', '+', '-', '@', '\''];
const NUMBER_AFFIXES: &str = "+-%() $¢£¥€₹₩₽₺₪₫฿₱₴₦";
/// The currency symbols in letters that locales write after a number, and those that they write before it.
const CURRENCY_SUFFIXES: &str = "kr zł kč ft lei kn km din tl лв р руб грн ден 円 元 원";
const CURRENCY_PREFIXES: &str = "kr fr. sfr rs rp rm r s/";
/// The month names and irregular abbreviations of English, German, French, Spanish, Italian,
/// Portuguese and Dutch. A spreadsheet also accepts a prefix of at least three letters.
const MONTH_NAMES: &str = "january february march april may june july august september october \
    november december januar jänner februar märz mrz mai juni juli oktober dezember janvier \
    février mars avril juin juillet août septembre octobre novembre décembre enero febrero marzo \
    abril mayo junio julio agosto septiembre octubre noviembre diciembre gennaio febbraio aprile \
    maggio giugno luglio settembre ottobre dicembre janeiro fevereiro março maio junho julho \
    setembro outubro novembro dezembro januari februari maart mrt mei augustus";
const MIN_YEAR: u32 = 1900;

/// Returns whether a spreadsheet can change `text`. It extends [`is_rewritable`] by the forms that
/// earlier releases paid, and that lookups therefore still accept.
pub(super) fn is_convertible(text: &str) -> bool {
    // Spreadsheets read full-width digits and signs like their ASCII forms.
    let folded = text.nfkc().collect::<String>().to_lowercase();
    // A UUID such as `12345e78…` has an exponent that no spreadsheet reads.
    (is_rewritable(text) && Uuid::try_parse(text).is_err())
        || (folded.len() > 1 && folded.starts_with(CELL_PREFIXES))
        || matches!(folded.as_str(), "true" | "false")
        || (!is_integer(text) && is_formatted_number(&folded))
        || is_currency_amount(&folded)
        || is_date_or_time(&folded)
        || is_duration(&folded)
}

/// Recognizes `123:45`, `100:` and `10012:01:00.5`. The hours of a duration have any number of digits.
fn is_duration(text: &str) -> bool {
    let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, "0"));
    matches!(whole.matches(':').count(), 1 | 2)
        && is_integer(fraction)
        && (whole.split_terminator(':')).all(|part| is_integer(part.trim()))
}

fn is_formatted_number(text: &str) -> bool {
    let number = text.trim_matches(|character| NUMBER_AFFIXES.contains(character));
    is_decimal_number(number) || (number.replace(',', "").parse()).is_ok_and(f64::is_finite)
}

/// Recognizes amounts whose currency has letters, such as `100 kr`, `chf 100` and `r$5`. Letters that
/// directly precede an integer, as in `r100`, and hexadecimal text are usual references and do not count.
/// The forms in which a spreadsheet saves those, such as `r1,000`, do.
fn is_currency_amount(text: &str) -> bool {
    let number = text.trim_matches(|character: char| !character.is_ascii_digit());
    let is_currency = |affix: &str, symbols: &str| {
        let name = affix.trim().trim_end_matches('.');
        (symbols.split(' ')).any(|symbol| [name, affix.trim()].contains(&symbol))
            || get_decimal_count(&name.to_ascii_uppercase()).is_some()
            || (name.len() <= 3 && name.ends_with('$'))
    };
    let has_currency = match text.split_once(number) {
        Some(("", suffix)) => is_currency(suffix, CURRENCY_SUFFIXES),
        Some((prefix, "")) => {
            (prefix.ends_with([' ', '$']) || !is_integer(number))
                && is_currency(prefix, CURRENCY_PREFIXES)
        }
        _ => false,
    };
    has_currency
        && !text.bytes().all(|byte| byte.is_ascii_hexdigit())
        && !number.is_empty()
        && is_formatted_number(number)
}

/// Recognizes dates and times that contain a word, such as `1jan`, `okt-27` and `12 am`.
fn is_date_or_time(text: &str) -> bool {
    let is_separator = |character: char| "-/.,: ".contains(character);
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    let numbers = Vec::from_iter(numbers.filter(|number| !number.is_empty()));
    let words = text.split(|character: char| character.is_ascii_digit() || is_separator(character));
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let is_date_number = |number: &&str| {
        number.len() <= 2
            || (number.len() == 4 && number.parse().is_ok_and(|year: u32| year >= MIN_YEAR))
    };
    let is_date_word = |word: &&str| match *word {
        "am" | "pm" => text.ends_with(word),
        "a" | "p" => text.strip_suffix(word).is_some_and(|time| {
            time.ends_with(' ') && numbers[0].parse().is_ok_and(|hour: u32| hour <= 12)
        }),
        "t" => numbers.len() >= 5 && text.contains(':'),
        "年" | "月" | "日" => numbers.len() >= 2,
        _ => word.chars().count() >= 3 && MONTH_NAMES.split(' ').any(|name| name.starts_with(word)),
    };
    !numbers.is_empty()
        && !words.is_empty()
        && numbers.iter().all(is_date_number)
        && words.iter().all(is_date_word)
}

/// Returns whether `text` is a number in the form `1.23457E+17`, which has lost digits.
pub(super) fn is_scientific_notation(text: &str) -> bool {
    text.split_once("E+").is_some_and(|(mantissa, exponent)| {
        mantissa.splitn(2, ['.', ',']).all(is_integer) && is_integer(exponent)
    })
}

/// Returns whether a spreadsheet would read `text` as a date, time or number and save other text.
pub(super) fn is_rewritable(text: &str) -> bool {
    if is_integer(text) {
        return text.trim_start_matches('0').len() > MAX_EXACT_DIGITS;
    }
    if !text.bytes().any(|byte| byte.is_ascii_digit()) {
        return false;
    }
    let is_month = |part: &str| {
        part.len() >= 3
            && MONTHS.iter().any(|month| {
                month
                    .get(..part.len())
                    .is_some_and(|prefix| prefix.eq_ignore_ascii_case(part))
            })
    };
    let is_date_part =
        |part: &str| is_month(part) || (is_integer(part) && matches!(part.len(), 1 | 2 | 4));
    let parts = text
        .split(['-', '/', '.', ',', ':', ' '])
        .filter(|part| !part.is_empty());
    let is_date = parts.clone().all(is_date_part)
        && parts
            .filter(|part| is_integer(part) && part.len() == 4)
            .count()
            <= 1;
    is_date
        || text
            .trim_end_matches('%')
            .replace(',', ".")
            .parse::<f64>()
            .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_text_that_spreadsheets_rewrite() {
        for text in [
            "2027-01-05",
            "05/01/2027",
            "January 2027",
            "Jan-27",
            "1.50",
            "1,50",
            "12E3",
            "+4917",
            "5%",
            "1234567890123456",
        ] {
            assert!(is_rewritable(text), "{text}");
        }
        for text in [
            "",
            "May",
            "007",
            "2027-0001",
            "INV-2027-01",
            "Salary January 2027",
            "DE02120300000000202051",
        ] {
            assert!(!is_rewritable(text), "{text}");
        }
    }
}
