//! The time of a block (R13), and its encoding beside the block's height.

use borsh::{BorshDeserialize, BorshSerialize, io};
use qlease_core::{Height, WallTime};

/// Precedes an encoded [`BlockTime`], in the position of a height.
const TIME_MARKER: Height = Height(u64::MAX);

/// When a block was proposed. Blocks have one from rules version 5 on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockTime {
    /// The highest `clock_reading` of the log so far. It never decreases, so it bounds the time of
    /// every earlier decision.
    pub log_time: WallTime,
    /// The proposer's clock reading, which the voters compared with theirs. Use it to check an expiry:
    /// after a correction of clocks that were all ahead, `log_time` stays in the future.
    pub clock_reading: WallTime,
}

impl BlockTime {
    /// How far a `clock_reading` can be ahead of the clock of a replica that votes for its block.
    pub const TOLERANCE: std::time::Duration = std::time::Duration::from_secs(1);

    /// Returns the time of the block's decisions. Two proposers can each be wrong by
    /// [`Self::TOLERANCE`], so only a reading further behind `log_time` shows a step of the clocks.
    pub fn get_decision_time(&self) -> WallTime {
        if self.clock_reading + 2 * Self::TOLERANCE < self.log_time {
            return self.clock_reading;
        }
        self.log_time
    }
}

/// A block's height and time. Without a time it encodes as the height alone, as in earlier logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockStamp {
    /// The block's height.
    pub height: Height,
    /// The block's time, or `None` before rules version 5.
    pub time: Option<BlockTime>,
}

impl BorshSerialize for BlockStamp {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(time) = self.time {
            (TIME_MARKER, time).serialize(writer)?;
        }
        self.height.serialize(writer)
    }
}

impl BorshDeserialize for BlockStamp {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match Height::deserialize_reader(reader)? {
            TIME_MARKER => Self {
                time: Some(BlockTime::deserialize_reader(reader)?),
                height: Height::deserialize_reader(reader)?,
            },
            height => Self { height, time: None },
        })
    }
}
