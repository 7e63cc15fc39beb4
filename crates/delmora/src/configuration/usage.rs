//! The members' use of permanent ids, as `delmora configuration show` prints it.

use delmora_types::ProtocolVersion;
use delmora_types::api::{IdentityUsage, MemberUsage};

const DAY_SECONDS: u64 = 86_400;

fn describe_duration(seconds: u64) -> String {
    let units = [
        (365 * DAY_SECONDS, "years"),
        (DAY_SECONDS, "days"),
        (3_600, "hours"),
        (60, "minutes"),
    ];
    let unit = units.into_iter().find(|(length, _)| seconds >= 2 * length);
    let (length, name) = unit.unwrap_or((1, "seconds"));
    format!("{} {name}", seconds / length)
}

fn describe_member(usage: &MemberUsage, period_ms: u64, is_enforced: bool) -> String {
    let mut parts = vec![match is_enforced {
        true => format!("{} of {} used", usage.count, usage.quota),
        false => format!("quota {} from the switch", usage.quota),
    }];
    let daily_count = u128::from(usage.recent_count) * u128::from(DAY_SECONDS * 1_000)
        / u128::from(period_ms.max(1));
    parts.push(format!("{daily_count} a day"));
    parts.extend(
        usage
            .remaining_seconds
            .map(|seconds| match (seconds, is_enforced) {
                (0, true) => "payments with such ids are refused".to_owned(),
                (_, true) => format!("the quota lasts {}", describe_duration(seconds)),
                (_, false) => format!("it would last {}", describe_duration(seconds)),
            }),
    );
    if is_enforced && (!usage.is_migrated || usage.import_count > 0) {
        let state = if usage.is_migrated {
            "migrated"
        } else {
            "NOT migrated"
        };
        parts.push(format!(
            "{state}, {} of {} imported",
            usage.import_count, usage.import_allowance
        ));
    }
    format!("ids of member {}: {}", usage.member, parts.join("; "))
}

/// Returns a heading, and one line for each member.
pub(super) fn describe_usage(usage: &IdentityUsage) -> Vec<String> {
    let is_enforced = ProtocolVersion::from_number(usage.protocol_version).has_permanent_ids();
    let heading = format!(
        "ids that are not dated, as one validator states them at slot {}, with the rates of the last {}:",
        usage.slot,
        describe_duration(usage.period_ms / 1_000)
    );
    let lines =
        (usage.members.iter()).map(|member| describe_member(member, usage.period_ms, is_enforced));
    std::iter::once(heading).chain(lines).collect()
}

#[cfg(test)]
mod tests {
    use delmora_types::{MemberId, Slot};

    use super::*;

    #[test]
    fn a_line_states_the_rate_and_how_long_the_quota_lasts_in_both_versions() {
        let mut usage = IdentityUsage {
            slot: Slot(9),
            protocol_version: 4,
            period_ms: 6 * 3_600_000,
            members: vec![MemberUsage {
                member: MemberId(7),
                count: 300,
                quota: 8_000,
                import_count: 5,
                import_allowance: 20,
                is_migrated: false,
                recent_count: 25,
                remaining_seconds: Some(67 * DAY_SECONDS),
                post_dated_until_ms: None,
            }],
        };
        assert!(describe_usage(&usage)[0].ends_with("the last 6 hours:"));
        assert_eq!(
            describe_usage(&usage)[1],
            "ids of member 7: 300 of 8000 used; 100 a day; the quota lasts 67 days; NOT migrated, 5 of 20 imported"
        );
        usage.protocol_version = 3;
        assert_eq!(
            describe_usage(&usage)[1],
            "ids of member 7: quota 8000 from the switch; 100 a day; it would last 67 days"
        );
    }
}
