//! The arrangement of the live tables: a root, above shards that partition the positions.

use borsh::{BorshDeserialize, BorshSerialize};

use super::interval::Interval;
use super::table::{Bounds, Descriptor};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Shard<T> {
    /// Also the positions of each of its tables.
    pub positions: Interval,
    pub tables: Vec<T>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Tree<T> {
    /// New tables. They span all positions, except those that replace a lost table of a shard.
    pub root: Vec<T>,
    pub shards: Vec<Shard<T>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MergeKind {
    /// Root tables become one root table.
    Root,
    /// Root tables become one table in each shard.
    Distribution,
    /// All tables of a shard become one table, or one in each of several new shards.
    Shard,
}

pub(super) struct MergePlan<T> {
    pub kind: MergeKind,
    /// They have equal positions.
    pub inputs: Vec<T>,
    /// An ascending partition of those positions.
    pub output_positions: Vec<Interval>,
}

impl<T: AsRef<Descriptor>> MergePlan<T> {
    pub fn get_bounds(&self) -> Bounds {
        let bounds = self.inputs.iter().map(|input| input.as_ref().bounds);
        bounds
            .reduce(Bounds::get_hull)
            .expect("a merge has an input")
    }

    pub fn has_input(&self, table: &T) -> bool {
        (self.inputs.iter()).any(|input| input.as_ref().layout.id == table.as_ref().layout.id)
    }
}

impl<T> Default for Tree<T> {
    fn default() -> Self {
        Self {
            root: Vec::new(),
            shards: vec![Shard {
                positions: Interval::FULL,
                tables: Vec::new(),
            }],
        }
    }
}

impl<T: AsRef<Descriptor>> Tree<T> {
    pub fn iter_tables(&self) -> impl Iterator<Item = &T> + Clone {
        (self.root.iter()).chain(self.shards.iter().flat_map(|shard| &shard.tables))
    }

    pub fn iter_groups_mut(&mut self) -> impl Iterator<Item = &mut Vec<T>> {
        std::iter::once(&mut self.root).chain(self.shards.iter_mut().map(|shard| &mut shard.tables))
    }

    pub fn find_shard_index(&self, position: u64) -> usize {
        (self.shards).partition_point(|shard| shard.positions.last < position)
    }

    pub fn convert_tables<U, E>(
        &self,
        mut convert: impl FnMut(&T) -> Result<U, E>,
    ) -> Result<Tree<U>, E> {
        let mut convert_all =
            |tables: &[T]| tables.iter().map(&mut convert).collect::<Result<_, E>>();
        Ok(Tree {
            root: convert_all(&self.root)?,
            shards: (self.shards.iter())
                .map(|shard| {
                    Ok(Shard {
                        positions: shard.positions,
                        tables: convert_all(&shard.tables)?,
                    })
                })
                .collect::<Result<_, E>>()?,
        })
    }

    pub fn remove_tables(&mut self, is_removed: impl Fn(&T) -> bool) -> Vec<T> {
        (self.iter_groups_mut())
            .flat_map(|tables| tables.extract_if(.., |table| is_removed(table)))
            .collect()
    }

    /// Replaces the inputs of `plan` by its non-empty `outputs`.
    pub fn apply_merge(&mut self, plan: &MergePlan<T>, outputs: impl IntoIterator<Item = T>) {
        self.remove_tables(|table| plan.has_input(table));
        if plan.kind == MergeKind::Shard {
            let index = self.find_shard_index(plan.output_positions[0].first);
            assert!(
                self.shards[index].tables.is_empty(),
                "a shard changed during its merge"
            );
            let parts = plan.output_positions.iter();
            let shards = parts.map(|positions| Shard {
                positions: *positions,
                tables: Vec::new(),
            });
            self.shards.splice(index..=index, shards);
        }
        for output in outputs {
            let index = self.find_shard_index(output.as_ref().bounds.positions.first);
            match plan.kind {
                MergeKind::Root => self.root.push(output),
                _ => self.shards[index].tables.push(output),
            }
        }
    }
}
