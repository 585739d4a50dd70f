//! The position of a stream in every cell, as `CLUSTER.SEQUENCE.INDEX.SECOND` separated by `_`.

use std::fmt;
use std::str::FromStr;

use qlease_core::ClusterId;

use crate::InputError;

/// A cursor has this many hexadecimal digits of each cluster ID.
const CLUSTER_DIGIT_COUNT: usize = 12;

/// Where a stream of audit events continues. It is valid for any key and console.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditCursor(pub(super) Vec<CellPosition>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CellPosition {
    cluster_prefix: u64,
    /// The decision with the next entry.
    pub(super) sequence: u64,
    /// That entry's index.
    pub(super) index: usize,
    /// The next second of refusals, or 0 for all that replicas have.
    pub(super) second: u64,
}

impl CellPosition {
    pub(super) fn new(cluster_id: ClusterId, sequence: u64) -> Self {
        let digits = &cluster_id.to_string()[..CLUSTER_DIGIT_COUNT];
        Self {
            cluster_prefix: u64::from_str_radix(digits, 16).expect("a cluster ID is hexadecimal"),
            sequence: sequence.max(1),
            index: 0,
            second: 0,
        }
    }
}

impl AuditCursor {
    /// Returns a position for each of `cluster_ids`. Fails for that of any other cluster, whose
    /// successor after a recovery has other decisions at its sequences.
    pub(super) fn select_cells(
        &self,
        cluster_ids: impl Iterator<Item = ClusterId>,
    ) -> Result<Self, InputError> {
        let mut positions = Vec::from_iter(cluster_ids.map(|id| CellPosition::new(id, 1)));
        for position in &self.0 {
            let mut cells = positions.iter_mut();
            let cell = cells.find(|cell| cell.cluster_prefix == position.cluster_prefix);
            *cell.ok_or_else(|| InputError::ForeignCursor(Self(vec![*position]).to_string()))? =
                *position;
        }
        Ok(Self(positions))
    }
}

impl fmt::Display for AuditCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (cell_index, position) in self.0.iter().enumerate() {
            let CellPosition {
                cluster_prefix,
                sequence,
                index,
                second,
            } = position;
            let separator = if cell_index == 0 { "" } else { "_" };
            write!(
                formatter,
                "{separator}{cluster_prefix:0CLUSTER_DIGIT_COUNT$x}.{sequence}.{index}.{second}"
            )?;
        }
        Ok(())
    }
}

impl FromStr for AuditCursor {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Self, InputError> {
        let parse_position = |part: &str| {
            let [cluster, sequence, index, second] =
                Vec::from_iter(part.split('.')).try_into().ok()?;
            Some(CellPosition {
                cluster_prefix: u64::from_str_radix(cluster, 16).ok()?,
                sequence: sequence.parse().ok().filter(|sequence| *sequence > 0)?,
                index: index.parse().ok()?,
                second: second.parse().ok()?,
            })
        };
        let positions: Option<_> = text.trim().split('_').map(parse_position).collect();
        (positions.map(Self)).ok_or_else(|| InputError::InvalidCursor(text.into()))
    }
}
