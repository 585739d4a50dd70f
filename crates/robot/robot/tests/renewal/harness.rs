//! One robot connected to a [`ScriptedSite`] through a link that tests can intercept.

use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::radio::{GatewayMessage, Query, Request, RobotMessage, Selection, Summary};
use qlease_core::{ClockReading, MonotonicTime, WallTime, codec};
use qlease_robot::{
    ConservativeReason, DatagramError, Event, MotionMode, Renewal, Robot, RobotConfig,
};

use crate::site::{Reply, ScriptedSite, create_robot_key, get_gateway_address, get_true_time};

pub(crate) const CHAIN_LENGTH: u16 = 1200;
const HOP_DELAY_MS: u64 = 2;

/// Takes a gateway's index and its message, which it may change, and returns the additional delay
/// in milliseconds, or `None` to drop the message.
type Interceptor = Box<dyn FnMut(usize, &mut GatewayMessage) -> Option<u64>>;

/// What happened during one call of [`Harness::run_for`].
#[derive(Debug, Default)]
pub(crate) struct Trace {
    pub(crate) requests: Vec<Request>,
    pub(crate) renewals: Vec<Renewal>,
    pub(crate) other_events: Vec<Event>,
    pub(crate) errors: Vec<DatagramError>,
    pub(crate) fragment_count: usize,
    pub(crate) conservative_ms: u64,
}

impl Trace {
    pub(crate) fn get_selections(&self) -> Vec<Selection> {
        self.requests
            .iter()
            .map(|request| request.selection)
            .collect()
    }
}

pub(crate) struct Harness {
    pub(crate) now: MonotonicTime,
    pub(crate) clock_offset_ms: i64,
    /// How far the robot's monotonic clock has fallen behind `now`.
    pub(crate) monotonic_lag: Duration,
    pub(crate) site: ScriptedSite,
    pub(crate) robot: Robot,
    interceptor: Interceptor,
    replies: Vec<(MonotonicTime, usize, GatewayMessage)>,
}

impl Harness {
    /// Creates `robot-0` in a site of eight robots.
    pub(crate) fn new(chain_length: u16, edit_config: impl FnOnce(&mut RobotConfig)) -> Self {
        let site = ScriptedSite::new(8, chain_length);
        let mut config = site.create_robot_config(0);
        edit_config(&mut config);
        let now = MonotonicTime::from_millis(100_000);
        let clock = ClockReading {
            monotonic: now,
            wall: get_true_time(now),
        };
        let robot = Robot::new(config, create_robot_key(0), [7; 32], clock).unwrap();
        Self {
            now,
            clock_offset_ms: 0,
            monotonic_lag: Duration::ZERO,
            site,
            robot,
            interceptor: Box::new(|_, _| Some(0)),
            replies: Vec::new(),
        }
    }

    /// Boots a robot whose clock is as fast as allowed, and stops just after a scheduled renewal.
    /// Returns the index of its primary gateway too.
    pub(crate) fn start(chain_length: u16) -> (Self, usize) {
        let mut harness = Self::new(chain_length, |_| {});
        harness.clock_offset_ms = 250;
        harness.run_for(3000);
        let gateway = harness.run_renewal().renewals[0].gateway;
        (harness, gateway.port().into())
    }

    pub(crate) fn intercept_replies(
        &mut self,
        interceptor: impl FnMut(usize, &mut GatewayMessage) -> Option<u64> + 'static,
    ) {
        self.interceptor = Box::new(interceptor);
    }

    pub(crate) fn read_clocks(&self) -> ClockReading {
        let wall = get_true_time(self.now)
            .0
            .saturating_add_signed(self.clock_offset_ms * 1000);
        ClockReading {
            monotonic: self.now - self.monotonic_lag,
            wall: WallTime(wall),
        }
    }

    pub(crate) fn get_conservative_reason(&self) -> Option<ConservativeReason> {
        match self.robot.get_motion_mode(self.read_clocks().monotonic) {
            MotionMode::Normal { .. } => None,
            MotionMode::Conservative { reason, .. } => Some(reason),
        }
    }

    /// Runs until the budget of the next scheduled renewal is over.
    pub(crate) fn run_renewal(&mut self) -> Trace {
        let delay = self
            .robot
            .get_next_renewal_time()
            .saturating_duration_since(self.now);
        self.run_for(delay.as_millis() as u64 + 300)
    }

    pub(crate) fn run_for(&mut self, duration_ms: u64) -> Trace {
        let mut trace = Trace::default();
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            let replies = self.site.run_step(self.now);
            self.queue_replies(replies, HOP_DELAY_MS, &mut trace);
            self.run_robot(&mut trace);
            trace.conservative_ms += u64::from(self.get_conservative_reason().is_some());
        }
        trace
    }

    fn run_robot(&mut self, trace: &mut Trace) {
        let clock = self.read_clocks();
        for (_, index, message) in self
            .replies
            .extract_if(.., |(arrival, ..)| *arrival <= self.now)
        {
            let result = self.robot.handle_datagram(
                clock,
                get_gateway_address(index),
                &codec::encode(&message),
            );
            trace.errors.extend(result.err());
        }
        if self.robot.poll_timeout() <= clock.monotonic {
            self.robot.handle_timeout(clock);
            assert!(
                self.robot.poll_timeout() > clock.monotonic,
                "timeout did not advance"
            );
        }
        while let Some(transmit) = self.robot.poll_transmit() {
            let Ok(RobotMessage::Request(request)) = RobotMessage::decode(&transmit.payload) else {
                continue;
            };
            if self.is_optional_request(&request) {
                let summary = GatewayMessage::Summary(Summary {
                    request_id: request.request_id,
                    object_id: 0,
                    fragment_count: 1,
                    expiry: WallTime::ZERO,
                    links: Vec::new(),
                    last_fragment: Vec::new(),
                    is_selected: true,
                });
                self.replies.push((
                    self.now + Duration::from_millis(2 * HOP_DELAY_MS),
                    transmit.destination.port().into(),
                    summary,
                ));
                continue;
            }
            trace.requests.push(request);
            let (index, source) = (
                transmit.destination.port().into(),
                SocketAddr::from(([127, 0, 0, 2], 1)),
            );
            let replies = self
                .site
                .handle_datagram(self.now, index, source, &transmit.payload);
            self.queue_replies(replies, 2 * HOP_DELAY_MS, trace);
        }
        while let Some(event) = self.robot.poll_event() {
            match event {
                Event::Renewed(renewal) => {
                    assert!(
                        get_true_time(renewal.valid_until + self.monotonic_lag) <= renewal.expiry,
                        "R4: {renewal:?} outlives its expiry"
                    );
                    trace.renewals.push(renewal);
                }
                event => trace.other_events.push(event),
            }
        }
    }

    /// Returns whether `request` is that of the sync between two renewals. It is answered as if the
    /// site had changed, so that a test sees only renewals.
    fn is_optional_request(&self, request: &Request) -> bool {
        let now = self.read_clocks().monotonic;
        let remaining = self
            .robot
            .get_next_renewal_time()
            .saturating_duration_since(now);
        (999..=1000).contains(&remaining.as_millis())
            && request.selection == Selection::Nothing
            && matches!(request.query, Query::Lease(_))
            && !self.robot.is_renewal_delayed(now)
    }

    fn queue_replies(&mut self, replies: Vec<Reply>, delay_ms: u64, trace: &mut Trace) {
        for (index, _, datagram) in replies {
            let mut message = GatewayMessage::decode(&datagram).unwrap();
            trace.fragment_count += usize::from(matches!(message, GatewayMessage::Fragment(_)));
            if let Some(extra_ms) = (self.interceptor)(index, &mut message) {
                self.replies.push((
                    self.now + Duration::from_millis(delay_ms + extra_ms),
                    index,
                    message,
                ));
            }
        }
    }
}
