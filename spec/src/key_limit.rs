//! Block times and limited keys: R13 and R16 for a stolen key and a Byzantine proposer.
//!
//! A tick is the tolerance of a block's reading, and an hour is scaled to a few ticks. The key may take
//! trust from one of two robots in an hour. The properties, in true time: the log's time is at most one
//! tolerance ahead, the key changes nothing after its end plus the round's tolerance, and the two
//! robots lose trust at least an hour apart, less the tolerances of their blocks.

use stateright::{Model, Property};

use crate::rules::Rules;

const HOUR_TICKS: i32 = 6;
const KEY_END_TICK: i32 = 12;
const LAST_TICK: i32 = 16;
/// The tolerance for an old reading in the first three rounds, and in the fourth.
const AGE_MAX_TICKS: [i32; 2] = [1, 2];

pub(crate) struct KeyLimitModel {
    pub(crate) rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    now: i32,
    log_time: i32,
    /// For each robot, the reading of the last block in which it counted against the key.
    counted_at: [Option<i32>; 2],
    /// For each robot, the true time at which the key last took, or will take, trust from it.
    loses_trust_at: [Option<i32>; 2],
    has_late_change: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    Revoke,
    RemoveZone,
    /// Sets the grant's end to [`LAST_TICK`].
    AdvanceEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    AdvanceTime,
    CommitBlock {
        reading: i32,
        age_max: i32,
        robot: usize,
        entry: Entry,
    },
}

impl KeyLimitModel {
    fn is_timely(&self, now: i32, reading: i32, age_max: i32) -> bool {
        let lead_max = if self.rules.fixes_future_tolerance {
            1
        } else {
            age_max
        };
        reading <= now + lead_max && (reading >= now - age_max || !self.rules.rejects_old_reading)
    }

    /// Returns whether the entry applies.
    fn apply_entry(&self, state: &mut State, reading: i32, robot: usize, entry: Entry) -> bool {
        let rules = &self.rules;
        // The holder of the key dates its decision as it likes.
        let signing_time = if rules.ends_key_by_block_time {
            reading
        } else {
            0
        };
        if signing_time >= KEY_END_TICK || entry == Entry::AdvanceEnd && rules.refuses_earlier_end {
            return false;
        }
        if entry == Entry::RemoveZone && !rules.counts_any_loss {
            return true;
        }
        for counted_at in &mut state.counted_at {
            counted_at.take_if(|time| match rules.slides_limit_window {
                true => (reading - *time).abs() >= HOUR_TICKS,
                false => reading / HOUR_TICKS != *time / HOUR_TICKS,
            });
        }
        let has_room = state.counted_at[1 - robot].is_none();
        if has_room {
            state.counted_at[robot] = Some(reading);
        }
        has_room
    }
}

impl Model for KeyLimitModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.now < LAST_TICK).then_some(Action::AdvanceTime));
        for (reading, age_max) in
            (0..=LAST_TICK).flat_map(|tick| AGE_MAX_TICKS.map(|age| (tick, age)))
        {
            for robot in (0..2).filter(|_| self.is_timely(state.now, reading, age_max)) {
                let entries = [Entry::Revoke, Entry::RemoveZone, Entry::AdvanceEnd];
                actions.extend(entries.map(|entry| Action::CommitBlock {
                    reading,
                    age_max,
                    robot,
                    entry,
                }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::AdvanceTime => state.now += 1,
            Action::CommitBlock {
                reading,
                age_max,
                robot,
                entry,
            } => {
                state.log_time = state.log_time.max(reading);
                if self.apply_entry(&mut state, reading, robot, entry) {
                    state.has_late_change |= state.now >= KEY_END_TICK + age_max;
                    state.loses_trust_at[robot] = Some(if entry == Entry::AdvanceEnd {
                        LAST_TICK
                    } else {
                        state.now
                    });
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(crate::SAFETY_PROPERTY, |_, state| {
                let [first, second] = state.loses_trust_at;
                let spacing_min = HOUR_TICKS - 1 - AGE_MAX_TICKS[1];
                state.log_time <= state.now + 1
                    && !state.has_late_change
                    && (first.zip(second))
                        .is_none_or(|(first, second)| (first - second).abs() >= spacing_min)
            }),
            Property::<Self>::sometimes("both robots lose trust", |_, state| {
                !state.loses_trust_at.contains(&None)
            }),
        ]
    }
}
