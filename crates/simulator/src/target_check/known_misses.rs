//! The targets that are not met yet, each with its recorded figure.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, bail};

use crate::{Limit, Measurement};

const HEADER: &str = "command\tfigure\tlimit\tmeasured";
/// Any change of timing yields another run, whose figures differ by about 15%.
const MAX_WORSENING_FACTOR: f64 = 1.3;

/// A measurement against the record.
#[derive(Debug, PartialEq)]
pub(super) enum Comparison {
    Met,
    /// It was a known miss with this figure.
    NewlyMet(f64),
    KnownMiss(f64),
    Worse(f64),
    /// It is missed, and is no known miss.
    Lost,
}

/// The limit and the measured value, by command and figure.
pub(super) struct KnownMisses(BTreeMap<(String, String), (f64, f64)>);

impl KnownMisses {
    pub fn parse_table(text: &str) -> anyhow::Result<Self> {
        let parse_row = |row: &str| {
            let [command, figure, limit, value] = Vec::from_iter(row.split('\t'))[..] else {
                bail!("expected the 4 columns {HEADER:?}");
            };
            let key = (command.to_owned(), figure.to_owned());
            Ok((key, (limit.parse()?, value.parse()?)))
        };
        let rows = text.lines().filter(|row| *row != HEADER);
        let misses = rows.map(|row| parse_row(row).with_context(|| format!("invalid row {row:?}")));
        misses.collect::<Result<_, _>>().map(Self)
    }

    pub fn compare_measurement(&self, command: &str, measurement: &Measurement) -> Comparison {
        let Limit(figure, bound) = measurement.limit;
        let record = self.0.get(&(command.to_owned(), figure.to_string()));
        let Some(&(_, recorded)) = record.filter(|(recorded_bound, _)| *recorded_bound == bound)
        else {
            return if measurement.is_met() {
                Comparison::Met
            } else {
                Comparison::Lost
            };
        };
        let is_worse = if figure.is_higher_better() {
            measurement.value * MAX_WORSENING_FACTOR < recorded
        } else {
            measurement.value > recorded * MAX_WORSENING_FACTOR
        };
        match (measurement.is_met(), is_worse) {
            (true, _) => Comparison::NewlyMet(recorded),
            (false, true) => Comparison::Worse(recorded),
            (false, false) => Comparison::KnownMiss(recorded),
        }
    }

    pub fn retain_commands(&mut self, is_retained: impl Fn(&str) -> bool) {
        self.0.retain(|(command, _), _| is_retained(command));
    }

    pub fn replace_misses(&mut self, command: &str, measurements: &[Measurement]) {
        self.retain_commands(|other| other != command);
        for miss in measurements
            .iter()
            .filter(|measurement| !measurement.is_met())
        {
            let Limit(figure, bound) = miss.limit;
            let key = (command.to_owned(), figure.to_string());
            self.0.insert(key, (bound, miss.get_rounded_value()));
        }
    }
}

impl fmt::Display for KnownMisses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{HEADER}")?;
        (self.0.iter()).try_for_each(|((command, figure), (limit, value))| {
            writeln!(formatter, "{command}\t{figure}\t{limit}\t{value}")
        })
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Met => Ok(()),
            Self::NewlyMet(value) => write!(formatter, " (was {value}; run with --update)"),
            Self::KnownMiss(value) => write!(formatter, " (known: {value})"),
            Self::Worse(value) => write!(formatter, " (REGRESSION from {value})"),
            Self::Lost => write!(formatter, " (REGRESSION: not a known miss)"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Comparison::*;
    use super::*;
    use crate::Figure::{FirstBlockMs, GoodputPercent, P50Ms, P99Ms};

    #[test]
    fn only_a_lost_target_or_a_clearly_worse_miss_is_a_regression() {
        let create_measurement = |figure, bound, value| Measurement {
            limit: Limit(figure, bound),
            value,
        };
        let mut recorded = KnownMisses::parse_table("").unwrap();
        let measurements = [
            create_measurement(P50Ms, 370.0, 370.0),
            create_measurement(P99Ms, 520.0, 1_000.0),
            create_measurement(GoodputPercent, 95.0, 80.0),
            create_measurement(FirstBlockMs, 1_500.0, f64::INFINITY),
        ];
        recorded.replace_misses("bench halt", &measurements);
        let known_misses = KnownMisses::parse_table(&recorded.to_string()).unwrap();
        for (figure, bound, value, expected) in [
            (P50Ms, 370.0, 370.0, Met),
            (P50Ms, 370.0, 371.0, Lost),
            (P99Ms, 520.0, 520.0, NewlyMet(1_000.0)),
            (P99Ms, 520.0, 1_300.0, KnownMiss(1_000.0)),
            (P99Ms, 520.0, 1_301.0, Worse(1_000.0)),
            (P99Ms, 520.0, f64::INFINITY, Worse(1_000.0)),
            (P99Ms, 900.0, 1_000.0, Lost),
            (GoodputPercent, 95.0, 70.0, KnownMiss(80.0)),
            (GoodputPercent, 95.0, 60.0, Worse(80.0)),
            (
                FirstBlockMs,
                1_500.0,
                f64::INFINITY,
                KnownMiss(f64::INFINITY),
            ),
        ] {
            let measurement = create_measurement(figure, bound, value);
            assert_eq!(
                known_misses.compare_measurement("bench halt", &measurement),
                expected
            );
        }
        assert_eq!(
            known_misses.compare_measurement("bench laggards", &measurements[1]),
            Lost
        );
    }

    #[test]
    fn an_invalid_row_is_named() {
        let error = KnownMisses::parse_table("bench halt\tp99_ms\t520")
            .err()
            .unwrap();
        assert!(error.to_string().contains("bench halt"), "{error}");
    }
}
