//! The headers by which a validator tells a bank how much to send, and whether to fail over.
//! They have no proof, so they affect only latency.

use crate::Slot;

/// The request header that names the member whose [`FlowState`] the response describes.
pub const MEMBER_HEADER: &str = "delmora-member";
/// The request header, with its value, that ends a submission while its validator is impaired.
pub const RESPOND_ON_IMPAIRMENT_HEADER: (&str, &str) = ("delmora-on-impairment", "respond");

/// The largest body of `POST /v1/padding`.
pub const MAX_PADDING_BYTES: usize = 2 << 20;

const WINDOW_HEADER: &str = "delmora-window";
const PROGRESS_HEADER: &str = "delmora-progress";
const IMPAIRED_HEADER: &str = "delmora-impaired";

/// Why a validator finalizes its banks' transfers later than its peers would.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Impairment {
    /// It does not reach a quorum, in one direction or both.
    Isolated,
    /// Its fsyncs are slow.
    SlowDisk,
    /// It is seconds behind the chain, or has only just reached it again.
    CatchingUp,
}

impl Impairment {
    /// Returns the value of the header `Delmora-Impaired`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Isolated => "isolated",
            Self::SlowDisk => "slow-disk",
            Self::CatchingUp => "catching-up",
        }
    }
}

/// How far a validator has come with the chain and with one member's transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The validator's finalized slot.
    pub finalized_slot: Slot,
    /// The last slot that decided a transfer that the member submitted to it, or 0.
    pub decided_slot: Slot,
}

/// The flow control headers of one response. Release 0.4.0 sends none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlowState {
    /// The bytes of binary request bodies that the member may have undecided at this validator.
    pub window_bytes: Option<usize>,
    /// Sent with `window_bytes`.
    pub progress: Option<Progress>,
    /// Sent while the validator is impaired.
    pub impairment: Option<Impairment>,
}

impl FlowState {
    /// Reads the headers by their lowercase names. A malformed number counts as absent, and an
    /// unknown impairment as [`Impairment::Isolated`].
    pub fn from_headers<'a>(get_header: impl Fn(&str) -> Option<&'a str>) -> Self {
        let parse_progress = |text: &str| {
            let mut slots = text.split(',').map(|field| field.parse().ok().map(Slot));
            Some(Progress {
                finalized_slot: slots.next()??,
                decided_slot: slots.next()??,
            })
        };
        let parse_impairment = |text: &str| {
            let mut others = [Impairment::SlowDisk, Impairment::CatchingUp].into_iter();
            (others.find(|other| other.as_str() == text)).unwrap_or(Impairment::Isolated)
        };
        Self {
            window_bytes: get_header(WINDOW_HEADER).and_then(|text| text.parse().ok()),
            progress: get_header(PROGRESS_HEADER).and_then(parse_progress),
            impairment: get_header(IMPAIRED_HEADER).map(parse_impairment),
        }
    }

    /// Iterates over the lowercase names and the values of the headers.
    pub fn iter_headers(&self) -> impl Iterator<Item = (&'static str, String)> {
        let format_progress = |progress: Progress| {
            format!("{},{}", progress.finalized_slot.0, progress.decided_slot.0)
        };
        let impairment = self.impairment.map(Impairment::as_str);
        [
            (WINDOW_HEADER, self.window_bytes.map(|n| n.to_string())),
            (PROGRESS_HEADER, self.progress.map(format_progress)),
            (IMPAIRED_HEADER, impairment.map(str::to_owned)),
        ]
        .into_iter()
        .filter_map(|(name, value)| Some((name, value?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_headers(headers: &[(&str, &str)]) -> FlowState {
        FlowState::from_headers(|name| Some(headers.iter().find(|pair| pair.0 == name)?.1))
    }

    #[test]
    fn the_headers_round_trip() {
        let headers = [
            ("delmora-window", "4096"),
            ("delmora-progress", "9,7"),
            ("delmora-impaired", "slow-disk"),
        ];
        let expected = FlowState {
            window_bytes: Some(4096),
            progress: Some(Progress {
                finalized_slot: Slot(9),
                decided_slot: Slot(7),
            }),
            impairment: Some(Impairment::SlowDisk),
        };
        assert_eq!(parse_headers(&headers), expected);
        let owned_headers = headers.map(|(name, value)| (name, value.to_owned()));
        assert_eq!(Vec::from_iter(expected.iter_headers()), owned_headers);
    }

    #[test]
    fn malformed_numbers_are_absent_and_an_unknown_impairment_counts() {
        let headers = [
            ("delmora-window", "-1"),
            ("delmora-progress", "9"),
            ("delmora-impaired", "other"),
        ];
        let expected = FlowState {
            impairment: Some(Impairment::Isolated),
            ..FlowState::default()
        };
        assert_eq!(parse_headers(&headers), expected);
    }
}
