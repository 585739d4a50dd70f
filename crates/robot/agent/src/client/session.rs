//! The client's request connection, and the contacts that it begins again after reconnecting.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use qlease_core::RobotId;

use super::{ClientError, Connection, lock_mutex};
use crate::protocol::{Request, Response};

#[derive(Debug)]
pub(super) struct ApplicationSession {
    socket_path: PathBuf,
    connection: Option<Connection>,
    contacts: BTreeMap<RobotId, Request>,
    ended_contacts: EndedContacts,
}

/// The contacts whose `end_contact` gave up waiting for the session. Its next use ends them.
pub(super) type EndedContacts = Arc<Mutex<BTreeSet<RobotId>>>;

impl ApplicationSession {
    pub(super) fn new(socket_path: PathBuf, ended_contacts: EndedContacts) -> Self {
        Self {
            socket_path,
            connection: None,
            contacts: BTreeMap::new(),
            ended_contacts,
        }
    }

    pub(super) fn begin_contact(
        &mut self,
        robot_id: &RobotId,
        address: Option<SocketAddr>,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let request = Request::BeginContact {
            robot_id: robot_id.clone(),
            address,
        };
        self.send_request(&request, deadline)?;
        self.contacts.insert(robot_id.clone(), request);
        Ok(())
    }

    pub(super) fn end_contact(
        &mut self,
        robot_id: &RobotId,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        self.contacts.remove(robot_id);
        self.send_request(
            &Request::EndContact {
                robot_id: robot_id.clone(),
            },
            deadline,
        )
        .map(drop)
    }

    pub(super) fn send_request(
        &mut self,
        request: &Request,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let result = self
            .ensure_connection(deadline)?
            .send_request_until(request, deadline);
        if !matches!(result, Ok(_) | Err(ClientError::Refused(_))) {
            // A late response would otherwise be taken for that of the next request.
            self.close_connection();
        }
        result
    }

    pub(super) fn close_connection(&mut self) {
        self.connection = None;
    }

    pub(super) fn ensure_connection(
        &mut self,
        deadline: Instant,
    ) -> Result<&mut Connection, ClientError> {
        for robot_id in std::mem::take(&mut *lock_mutex(&self.ended_contacts)) {
            // The agent ends all contacts of a closed connection, and the others are begun again.
            if self.contacts.remove(&robot_id).is_some() {
                self.connection = None;
            }
        }
        let connection = self
            .connection
            .take()
            .map_or_else(|| self.open_connection(deadline), Ok)?;
        Ok(self.connection.insert(connection))
    }

    fn open_connection(&self, deadline: Instant) -> Result<Connection, ClientError> {
        let (mut connection, _) = Connection::open_until(&self.socket_path, deadline)?;
        for request in self.contacts.values() {
            match connection.send_request_until(request, deadline) {
                // A refused contact stays untrusted, and must not cost the others.
                Ok(_) | Err(ClientError::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(connection)
    }
}
