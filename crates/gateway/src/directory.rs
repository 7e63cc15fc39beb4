//! The directory of one configuration, by agent id.

use std::collections::HashMap;

use delmora_iso20022::{Agent, Reason, ReasonCode};
use delmora_types::directory::DirectoryEntry;
use delmora_types::{Configuration, MemberId};

const NUMBER_ID_PREFIX: &str = "DLMR:";

/// Returns the clearing id that names `member` by its number. Unlike its other ids, it never changes.
pub(crate) fn format_number_id(member: MemberId) -> String {
    format!("{NUMBER_ID_PREFIX}{member}")
}

/// A listed id in the form of [`format_number_id`] could name another member, so it does not count.
fn list_agent_ids(entry: &DirectoryEntry) -> impl Iterator<Item = &String> {
    (entry.agent_ids.iter()).filter(|agent_id| !agent_id.starts_with(NUMBER_ID_PREFIX))
}

/// Finds members by their BICs and clearing ids.
pub struct Directory {
    pub(crate) configuration: Configuration,
    members: HashMap<String, MemberId>,
}

impl Directory {
    /// Indexes the entries of `configuration`.
    pub fn new(configuration: Configuration) -> Self {
        let members = configuration.get_members().iter().flat_map(|member| {
            let agent_ids = member
                .directory
                .iter()
                .flat_map(|entry| list_agent_ids(entry));
            agent_ids.map(|agent_id| (agent_id.clone(), member.id))
        });
        let listed =
            (configuration.get_members().iter()).filter(|member| member.directory.is_some());
        let numbers = listed.map(|member| (format_number_id(member.id), member.id));
        Self {
            members: members.chain(numbers).collect(),
            configuration,
        }
    }

    pub(crate) fn find_entry(&self, member: MemberId) -> Option<&DirectoryEntry> {
        self.configuration.find_member(member)?.directory.as_deref()
    }

    /// Returns the first agent id of `member`.
    pub(crate) fn get_agent_id(&self, member: MemberId) -> String {
        let agent_id = self
            .find_entry(member)
            .and_then(|entry| list_agent_ids(entry).next());
        (agent_id.cloned()).unwrap_or_else(|| format_number_id(member))
    }

    /// The BIC of a branch that is not listed names the member of its head office.
    fn find_member(&self, agent_id: &str) -> Option<MemberId> {
        let find_head_office = || {
            let institution = agent_id.get(..8).filter(|_| !agent_id.contains(':'))?;
            self.members.get(&format!("{institution}XXX"))
        };
        self.members
            .get(agent_id)
            .or_else(find_head_office)
            .copied()
    }

    /// Returns the one member that the ids of `agent` name. Otherwise the reason has `code`.
    pub(crate) fn resolve_agent(
        &self,
        agent: &Agent,
        code: ReasonCode,
    ) -> Result<MemberId, Reason> {
        let mut members = agent
            .ids
            .iter()
            .filter_map(|agent_id| self.find_member(agent_id));
        let text = match (members.next(), members.next()) {
            (Some(first), Some(second)) if first != second => {
                format!(
                    "{} name the different members {first} and {second}",
                    agent.ids.join(" and ")
                )
            }
            (Some(member), _) => return Ok(member),
            _ if agent.ids.is_empty() => "the agent has no BICFI and no ClrSysMmbId".into(),
            _ => format!("no member has {} in the directory", agent.ids.join(" or ")),
        };
        Err(Reason::for_element(code, &agent.path, text))
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::Parameters;
    use delmora_types::dealer::deal_network;
    use delmora_types::directory::DecryptionKey;

    use super::*;

    #[test]
    fn a_number_names_no_other_member() {
        let mut entry = DirectoryEntry::default();
        let key = DecryptionKey::generate().compute_encryption_key();
        entry.update_contents(vec!["DLMR:1".into()], key, 0);
        let network = deal_network(1, Parameters::new(0), &[("region", "host:1")], 2).unwrap();
        let genesis = network.genesis.with_directory(&[entry]).unwrap();
        let directory = Directory::new(Configuration::clone(&genesis));
        assert_eq!(directory.find_member("DLMR:1"), None);
        assert_eq!(directory.get_agent_id(MemberId(0)), "DLMR:0");
    }
}
