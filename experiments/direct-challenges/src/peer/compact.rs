//! The encoding of [`PeerMessage`], which is more compact than a derived one.

use borsh::{BorshDeserialize, BorshSerialize, io};
use qlease_core::codec::create_data_error;
use qlease_core::radio::Membership;
use qlease_core::{Digest, Grant, GrantIndex, RobotId, SiteVersion};
use unsigned_varint::{decode, encode};

use super::message::{Challenge, PeerMessage, ProofRequest, SessionMessage};

/// The type byte of a session message is this value plus the flags of its optional fields.
const SESSION_TYPE: u8 = 0x80;
const UNKNOWN_KEY_TYPE: u8 = 0xa0;
const EXCHANGE_REQUEST_TYPE: u8 = 0xa1;
const EXCHANGE_REPLY_TYPE: u8 = 0xa2;

const ECHO_FLAG: u8 = 1;
const CHALLENGE_FLAG: u8 = 2;
const PROOF_REQUEST_FLAG: u8 = 4;
const MEMBERSHIP_FLAG: u8 = 8;
const OMITTED_ROBOT_ID_FLAG: u8 = 16;

impl BorshSerialize for PeerMessage {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Session(message, tag) => {
                write_session(message, writer)?;
                tag.serialize(writer)
            }
            Self::UnknownKey(nonce) => (UNKNOWN_KEY_TYPE, nonce).serialize(writer),
            Self::ExchangeRequest(request) => (EXCHANGE_REQUEST_TYPE, request).serialize(writer),
            Self::ExchangeReply(reply) => (EXCHANGE_REPLY_TYPE, reply).serialize(writer),
        }
    }
}

impl BorshDeserialize for PeerMessage {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match read_value(reader)? {
            type_byte @ SESSION_TYPE..UNKNOWN_KEY_TYPE => Self::Session(
                read_session(type_byte - SESSION_TYPE, reader)?,
                read_value(reader)?,
            ),
            UNKNOWN_KEY_TYPE => Self::UnknownKey(read_value(reader)?),
            EXCHANGE_REQUEST_TYPE => Self::ExchangeRequest(read_value(reader)?),
            EXCHANGE_REPLY_TYPE => Self::ExchangeReply(read_value(reader)?),
            type_byte => {
                return Err(create_data_error(format_args!(
                    "unknown peer message type {type_byte:#04x}"
                )));
            }
        })
    }
}

fn compute_flags(message: &SessionMessage) -> u8 {
    let proof_request = message
        .challenge
        .and_then(|challenge| challenge.proof_request);
    ECHO_FLAG * u8::from(message.echo.is_some())
        + CHALLENGE_FLAG * u8::from(message.challenge.is_some())
        + PROOF_REQUEST_FLAG * u8::from(proof_request.is_some())
        + MEMBERSHIP_FLAG * u8::from(message.membership.is_some())
        + OMITTED_ROBOT_ID_FLAG * u8::from(message.membership.is_some() && message.omits_robot_id)
}

fn write_session<W: io::Write>(message: &SessionMessage, writer: &mut W) -> io::Result<()> {
    let type_byte = SESSION_TYPE + compute_flags(message);
    (type_byte, message.key_id, message.grant_version_byte).serialize(writer)?;
    if let Some(echo) = message.echo {
        echo.serialize(writer)?;
    }
    if let Some(challenge) = message.challenge {
        (challenge.nonce, challenge.timestamp).serialize(writer)?;
        if let Some(request) = challenge.proof_request {
            request.serialize(writer)?;
        }
    }
    if let Some(membership) = &message.membership {
        write_membership(membership, message.omits_robot_id, writer)?;
    }
    Ok(())
}

fn read_session<R: io::Read>(flags: u8, reader: &mut R) -> io::Result<SessionMessage> {
    let has_flag = |flag| flags & flag != 0;
    let mut message = SessionMessage {
        key_id: read_value(reader)?,
        grant_version_byte: read_value(reader)?,
        echo: has_flag(ECHO_FLAG)
            .then(|| read_value(reader))
            .transpose()?,
        ..SessionMessage::default()
    };
    if has_flag(CHALLENGE_FLAG) {
        message.challenge = Some(Challenge {
            nonce: read_value(reader)?,
            timestamp: read_value(reader)?,
            proof_request: has_flag(PROOF_REQUEST_FLAG)
                .then(|| read_value(reader))
                .transpose()?,
        });
    }
    if has_flag(MEMBERSHIP_FLAG) {
        message.omits_robot_id = has_flag(OMITTED_ROBOT_ID_FLAG);
        message.membership = Some(read_membership(message.omits_robot_id, reader)?);
    }
    if compute_flags(&message) != flags {
        return Err(create_data_error(format_args!(
            "session flags {flags:#04x} refer to a part of an absent field"
        )));
    }
    Ok(message)
}

/// Omits the grant's key hash, which the receiver knows from the pair key.
fn write_membership<W: io::Write>(
    membership: &Membership,
    omits_robot_id: bool,
    writer: &mut W,
) -> io::Result<()> {
    let Membership {
        site_version,
        grant,
        proof,
    } = membership;
    for value in [site_version.0, grant.index.0.into(), grant.version] {
        write_varint(value, writer)?;
    }
    if !omits_robot_id {
        grant.robot.serialize(writer)?;
    }
    (&grant.zones, proof).serialize(writer)
}

/// The grant's key hash is zero in the result, and an omitted robot ID is `-`.
fn read_membership<R: io::Read>(omits_robot_id: bool, reader: &mut R) -> io::Result<Membership> {
    let site_version = SiteVersion(read_varint(reader)?);
    let index = GrantIndex(read_varint(reader)?.try_into().map_err(create_data_error)?);
    let version = read_varint(reader)?;
    let robot = if omits_robot_id {
        RobotId::new("-").map_err(create_data_error)?
    } else {
        read_value(reader)?
    };
    let (zones, proof) = read_value(reader)?;
    Ok(Membership {
        site_version,
        grant: Grant {
            robot,
            index,
            key_hash: Digest::ZERO,
            zones,
            version,
        },
        proof,
    })
}

impl BorshSerialize for ProofRequest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_varint(self.oldest.0, writer)?;
        write_varint(self.newest.0, writer)?;
        self.known_subtrees.serialize(writer)
    }
}

impl BorshDeserialize for ProofRequest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            oldest: SiteVersion(read_varint(reader)?),
            newest: SiteVersion(read_varint(reader)?),
            known_subtrees: read_value(reader)?,
        })
    }
}

fn read_value<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

fn write_varint<W: io::Write>(value: u64, writer: &mut W) -> io::Result<()> {
    writer.write_all(encode::u64(value, &mut encode::u64_buffer()))
}

/// Reads unsigned LEB128 in its shortest form.
fn read_varint<R: io::Read>(reader: &mut R) -> io::Result<u64> {
    let mut bytes = encode::u64_buffer();
    for byte in &mut bytes {
        *byte = u8::deserialize_reader(reader)?;
        if decode::is_last(*byte) {
            break;
        }
    }
    match decode::u64(&bytes) {
        // The library ignores the bits of a tenth byte that do not fit.
        Ok((value, _)) if bytes[9] <= 1 => Ok(value),
        _ => Err(create_data_error(
            "varint exceeds 64 bits or is not in its shortest form",
        )),
    }
}
