//! The states of one replica's feed, and the only function that changes them.

use qlease_core::MonotonicTime;
use qlease_core::feed::datagram::AddressTicket;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum FeedState {
    /// The driver opens a connection.
    #[default]
    Disconnected,
    /// The driver closes the connection, and reports that.
    Closing,
    /// The replica has violated the protocol, and the driver keeps its connection closed.
    Suspended { deadline: MonotonicTime },
    /// The connection carries every message.
    Tcp,
    /// Datagrams carry the chain values, unless none arrives by `deadline`.
    Udp {
        ticket: AddressTicket,
        deadline: MonotonicTime,
    },
    /// The replica defers its attestations, so it may be silent.
    Standby { ticket: AddressTicket },
}

/// [`Self::TimePassed`] holds the current time. Any other time is the deadline of the next state.
#[derive(Clone, Copy, Debug)]
pub(super) enum FeedEvent {
    Connected,
    Disconnected,
    RuleViolated(MonotonicTime),
    BacklogExceeded,
    /// The feeds that are not suspended are no fresh quorum.
    QuorumLost,
    ProbeAnswered(MonotonicTime, AddressTicket),
    /// A chain value, a fragment or a closing has arrived.
    ValueReceived(MonotonicTime),
    /// Datagrams have exceeded the budget.
    DatagramsOverdrawn,
    StandbyStarted,
    StandbyEnded(MonotonicTime),
    TimePassed(MonotonicTime),
}

impl FeedState {
    /// The transition function. An event that does not apply to the state changes nothing.
    pub(super) fn apply_event(&mut self, event: FeedEvent) {
        use FeedEvent as Event;
        *self = match (*self, event) {
            (Self::Suspended { deadline }, Event::TimePassed(now)) if now >= deadline => {
                Self::Disconnected
            }
            (Self::Suspended { .. }, Event::QuorumLost) => Self::Disconnected,
            (Self::Suspended { .. }, _) => return,
            (_, Event::Connected)
            | (Self::Udp { .. } | Self::Standby { .. }, Event::DatagramsOverdrawn) => Self::Tcp,
            (_, Event::Disconnected) => Self::Disconnected,
            (_, Event::BacklogExceeded) => Self::Closing,
            (_, Event::RuleViolated(deadline)) => Self::Suspended { deadline },
            (Self::Tcp, Event::ProbeAnswered(deadline, ticket))
            | (Self::Udp { ticket, .. }, Event::ValueReceived(deadline))
            | (Self::Standby { ticket }, Event::StandbyEnded(deadline)) => {
                Self::Udp { ticket, deadline }
            }
            // A NAT can change the gateway's address.
            (Self::Udp { deadline, .. }, Event::ProbeAnswered(_, ticket)) => {
                Self::Udp { ticket, deadline }
            }
            (Self::Udp { ticket, .. }, Event::StandbyStarted)
            | (Self::Standby { .. }, Event::ProbeAnswered(_, ticket)) => Self::Standby { ticket },
            (Self::Udp { deadline, .. }, Event::TimePassed(now)) if now >= deadline => Self::Tcp,
            _ => return,
        };
    }

    pub(super) fn poll_timeout(self) -> Option<MonotonicTime> {
        match self {
            Self::Suspended { deadline } | Self::Udp { deadline, .. } => Some(deadline),
            _ => None,
        }
    }

    pub(super) fn get_ticket(self) -> Option<AddressTicket> {
        match self {
            Self::Udp { ticket, .. } | Self::Standby { ticket } => Some(ticket),
            _ => None,
        }
    }

    pub(crate) fn is_connected(self) -> bool {
        !matches!(
            self,
            Self::Disconnected | Self::Closing | Self::Suspended { .. }
        )
    }

    pub(crate) fn is_suspended(self) -> bool {
        matches!(self, Self::Suspended { .. })
    }

    pub(super) fn is_standby(self) -> bool {
        matches!(self, Self::Standby { .. })
    }

    /// Returns the name of the state in metrics.
    pub(crate) fn get_label(self) -> &'static str {
        match self {
            Self::Disconnected | Self::Closing => "disconnected",
            Self::Suspended { .. } => "suspended",
            Self::Tcp => "tcp",
            Self::Udp { .. } => "udp",
            Self::Standby { .. } => "standby",
        }
    }
}
