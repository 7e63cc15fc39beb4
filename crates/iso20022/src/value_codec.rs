//! A bit stream of flags and text values. This is a stored format.
//!
//! | Prefix | Value |
//! |---|---|
//! | `00` | A number: the index of an earlier value |
//! | `01` | A number of characters, each 4 bits of [`NUMERIC_ALPHABET`] |
//! | `10` | A number of bytes, each 6 bits of [`TEXT_ALPHABET`], or `111111` and 8 bits |
//! | `110` | The 16 bytes of a UUID in lower case with hyphens |
//! | `1110` | A number of bytes, each 8 bits |
//! | `1111` | Two numbers: the index of an earlier value, and how many of its first bytes follow. Then the rest, in a form that is no reference |
//!
//! The earlier values start with the caller's, then [`COMMON_VALUES`]. A repeated value gets no second index.
//! A number is groups of 3 bits, the lowest first, each after a bit that says whether another follows.

use uuid::Uuid;

const NUMERIC_ALPHABET: &[u8; 16] = b"0123456789-:.TZ+";
const TEXT_ALPHABET: &[u8; 63] = b" 0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
const ESCAPE_CODE: u8 = 63;
const COMMON_VALUES: [&str; 11] = [
    "NOTPROVIDED",
    "pacs.008.001.08",
    "USABA",
    "CLRG",
    "SLEV",
    "SHAR",
    "SEPA",
    "INST",
    "CORE",
    "CINV",
    "SCOR",
];
/// A shorter prefix costs more than its characters.
const MIN_PREFIX_BYTES: usize = 5;
/// Bounds what references to earlier values expand to.
const MAX_TEXT_BYTES: usize = 32_768;

/// The index of each byte in `alphabet`, or else `ESCAPE_CODE`.
const fn invert_alphabet(alphabet: &[u8]) -> [u8; 256] {
    let (mut codes, mut index) = ([ESCAPE_CODE; 256], 0);
    while index < alphabet.len() {
        codes[alphabet[index] as usize] = index as u8;
        index += 1;
    }
    codes
}

const NUMERIC_CODES: [u8; 256] = invert_alphabet(NUMERIC_ALPHABET);
const TEXT_CODES: [u8; 256] = invert_alphabet(TEXT_ALPHABET);

/// Returns the UUID whose usual spelling is `value`.
fn parse_uuid(value: &str) -> Option<Uuid> {
    let is_usual = value.len() == 36 && !value.bytes().any(|byte| byte.is_ascii_uppercase());
    is_usual.then(|| Uuid::try_parse(value).ok())?
}

/// The initial table, which the writer and the reader must share.
fn list_known_values<'a, T: From<&'a str>>(known_values: &[&'a str]) -> Vec<T> {
    let values = known_values.iter().chain(&COMMON_VALUES);
    values.map(|value| (*value).into()).collect()
}

pub(crate) struct ValueWriter<'a> {
    bytes: Vec<u8>,
    pending_bits: u32,
    pending_count: u8,
    known_values: Vec<std::borrow::Cow<'a, str>>,
    text_bytes: usize,
    max_bytes: usize,
}

impl<'a> ValueWriter<'a> {
    /// The reader must get the same `known_values`.
    pub fn new(known_values: &[&'a str], max_bytes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(512),
            pending_bits: 0,
            pending_count: 0,
            known_values: list_known_values(known_values),
            text_bytes: 0,
            max_bytes,
        }
    }

    pub fn write_bits(&mut self, value: u8, count: u8) {
        self.pending_bits = self.pending_bits << count | u32::from(value);
        self.pending_count += count;
        if self.pending_count >= 8 {
            self.pending_count -= 8;
            self.bytes
                .push((self.pending_bits >> self.pending_count) as u8);
        }
    }

    fn write_number(&mut self, mut number: usize) {
        while number >= 8 {
            self.write_bits(8 | number as u8 & 7, 4);
            number >>= 3;
        }
        self.write_bits(number as u8, 4);
    }

    fn is_over_limit(&self) -> bool {
        self.text_bytes > MAX_TEXT_BYTES || self.bytes.len() > self.max_bytes
    }

    pub fn write_value(&mut self, value: impl Into<std::borrow::Cow<'a, str>>) {
        let value = value.into();
        self.text_bytes += value.len();
        if self.is_over_limit() {
            return;
        }
        let (mut best_index, mut best_length) = (0, 0);
        for (index, known) in self.known_values.iter().enumerate() {
            if known.as_bytes().first() != value.as_bytes().first() {
                continue;
            }
            let length = (known.bytes().zip(value.bytes()))
                .take_while(|(left, right)| left == right)
                .count();
            if length == value.len() && length == known.len() {
                self.write_bits(0b00, 2);
                return self.write_number(index);
            }
            if length > best_length {
                (best_index, best_length) = (index, length);
            }
        }
        match value.floor_char_boundary(best_length) {
            length @ MIN_PREFIX_BYTES.. if parse_uuid(&value).is_none() => {
                self.write_bits(0b1111, 4);
                self.write_number(best_index);
                self.write_number(length);
                self.write_literal(&value[length..]);
            }
            _ => self.write_literal(&value),
        }
        self.known_values.push(value);
    }

    fn write_literal(&mut self, value: &str) {
        let count_escapes = |codes: &[u8; 256]| {
            value
                .bytes()
                .filter(|byte| codes[*byte as usize] == ESCAPE_CODE)
                .count()
        };
        if let Some(uuid) = parse_uuid(value) {
            self.write_bits(0b110, 3);
            uuid.as_bytes()
                .iter()
                .for_each(|byte| self.write_bits(*byte, 8));
        } else if count_escapes(&NUMERIC_CODES) == 0 {
            self.write_bits(0b01, 2);
            self.write_number(value.len());
            value
                .bytes()
                .for_each(|byte| self.write_bits(NUMERIC_CODES[byte as usize], 4));
        } else if 4 * count_escapes(&TEXT_CODES) <= value.len() {
            self.write_bits(0b10, 2);
            self.write_number(value.len());
            for byte in value.bytes() {
                self.write_bits(TEXT_CODES[byte as usize], 6);
                if TEXT_CODES[byte as usize] == ESCAPE_CODE {
                    self.write_bits(byte, 8);
                }
            }
        } else {
            self.write_bits(0b1110, 4);
            self.write_number(value.len());
            value.bytes().for_each(|byte| self.write_bits(byte, 8));
        }
    }

    /// Pads the last byte with zeros. Returns `None` above `max_bytes`.
    pub fn finish_stream(mut self) -> Option<Vec<u8>> {
        self.write_bits(0, (8 - self.pending_count) % 8);
        (!self.is_over_limit()).then_some(self.bytes)
    }
}

/// Each method returns `None` for a malformed stream.
pub(crate) struct ValueReader<'a> {
    bytes: std::slice::Iter<'a, u8>,
    pending_bits: u32,
    pending_count: u8,
    known_values: Vec<String>,
    text_bytes: usize,
}

impl<'a> ValueReader<'a> {
    pub fn new(bytes: &'a [u8], known_values: &[&str]) -> Self {
        Self {
            bytes: bytes.iter(),
            pending_bits: 0,
            pending_count: 0,
            known_values: list_known_values(known_values),
            text_bytes: 0,
        }
    }

    pub fn read_bits(&mut self, count: u8) -> Option<u8> {
        if self.pending_count < count {
            self.pending_bits = self.pending_bits << 8 | u32::from(*self.bytes.next()?);
            self.pending_count += 8;
        }
        self.pending_count -= count;
        Some((self.pending_bits >> self.pending_count & ((1 << count) - 1)) as u8)
    }

    fn read_number(&mut self) -> Option<usize> {
        let mut number = 0;
        for shift in (0..18).step_by(3) {
            let group = self.read_bits(4)?;
            number |= usize::from(group & 7) << shift;
            if group < 8 {
                return Some(number);
            }
        }
        None
    }

    fn read_text(&mut self, mut read_byte: impl FnMut(&mut Self) -> Option<u8>) -> Option<String> {
        let bytes = (0..self.read_number()?).map(|_| read_byte(self));
        String::from_utf8(bytes.collect::<Option<_>>()?).ok()
    }

    /// Returns the prefix of the next value.
    fn read_form(&mut self) -> Option<u8> {
        let mut form = self.read_bits(2)?;
        while matches!(form, 0b11 | 0b111) {
            form = form << 1 | self.read_bits(1)?;
        }
        Some(form)
    }

    fn read_literal(&mut self, form: u8) -> Option<String> {
        match form {
            0b01 => {
                self.read_text(|reader| Some(NUMERIC_ALPHABET[usize::from(reader.read_bits(4)?)]))
            }
            0b10 => self.read_text(|reader| match reader.read_bits(6)? {
                ESCAPE_CODE => reader.read_bits(8),
                code => Some(TEXT_ALPHABET[usize::from(code)]),
            }),
            0b110 => {
                let bytes: Vec<u8> = (0..16).map(|_| self.read_bits(8)).collect::<Option<_>>()?;
                Some(Uuid::from_slice(&bytes).ok()?.into())
            }
            0b1110 => self.read_text(|reader| reader.read_bits(8)),
            _ => None,
        }
    }

    pub fn read_value(&mut self) -> Option<String> {
        let form = self.read_form()?;
        let value = match form {
            0b00 => {
                let index = self.read_number()?;
                self.known_values.get(index)?.clone()
            }
            0b1111 => {
                let (index, length, rest_form) =
                    (self.read_number()?, self.read_number()?, self.read_form()?);
                let rest = self.read_literal(rest_form)?;
                [self.known_values.get(index)?.get(..length)?, &rest].concat()
            }
            _ => self.read_literal(form)?,
        };
        if form != 0b00 {
            self.known_values.push(value.clone());
        }
        self.text_bytes += value.len();
        (self.text_bytes <= MAX_TEXT_BYTES).then_some(value)
    }

    /// Returns whether only the padding of the last byte remains.
    pub fn is_finished(&self) -> bool {
        self.bytes.len() == 0
    }
}
