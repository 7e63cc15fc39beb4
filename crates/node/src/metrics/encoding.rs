//! Encodes values that are read at a scrape.

use std::fmt;

use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelSet, EncodeMetric};
use prometheus_client::metrics::TypedMetric;
use prometheus_client::metrics::gauge::ConstGauge;

pub(crate) fn encode_gauges(
    encoder: &mut DescriptorEncoder,
    gauges: &[(&str, &str, f64)],
) -> fmt::Result {
    gauges.iter().try_for_each(|(name, help, value)| {
        encode_metric(encoder, name, help, ConstGauge::new(*value))
    })
}

pub(super) fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

pub(super) fn encode_family<L: EncodeLabelSet, M: EncodeMetric + TypedMetric>(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    mut series: impl Iterator<Item = (L, M)>,
) -> fmt::Result {
    let mut family_encoder = encoder.encode_descriptor(name, help, None, M::TYPE)?;
    series.try_for_each(|(labels, metric)| metric.encode(family_encoder.encode_family(&labels)?))
}
