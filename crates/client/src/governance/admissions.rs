//! The validators' answers to the repeated submissions of one record.

use crate::Error;

#[derive(Default)]
pub(super) struct Admissions {
    /// The consecutive polls in which every validator refused.
    refused_count: u32,
    /// A validator has not refused in some poll, so it may hold the record.
    may_be_accepted: bool,
}

impl Admissions {
    /// Takes each validator's refusal, if any. Fails once `required_count` consecutive polls had only refusals.
    pub fn record_poll(
        &mut self,
        refusals: Vec<Option<Error>>,
        required_count: u32,
    ) -> Result<(), Error> {
        let Some(mut refusals) = refusals.into_iter().collect::<Option<Vec<_>>>() else {
            (self.refused_count, self.may_be_accepted) = (0, true);
            return Ok(());
        };
        self.refused_count += 1;
        match refusals
            .pop()
            .filter(|_| self.refused_count >= required_count)
        {
            Some(Error::RecordRefused(reason)) if self.may_be_accepted => {
                Err(Error::RecordRefused(format!(
                    "{reason}; a validator may have accepted it earlier, so it may still come into force: check `delmora configuration show`"
                )))
            }
            refusal => refusal.map_or(Ok(()), Err),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB861.
    #[test]
    fn a_refusal_after_an_acceptance_says_that_the_record_may_take_effect() {
        for is_accepted in [false, true] {
            let (mut admissions, refusal) = (
                Admissions::default(),
                Some(Error::RecordRefused("no".into())),
            );
            let first = refusal.clone().filter(|_| !is_accepted);
            admissions.record_poll(vec![first], 2).unwrap();
            let error = (0..2).find_map(|_| admissions.record_poll(vec![refusal.clone()], 2).err());
            let text = error.unwrap().to_string();
            assert_eq!(
                text.contains("may still come into force"),
                is_accepted,
                "{text}"
            );
        }
    }
}
