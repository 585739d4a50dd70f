//! The client's request connection, and the contacts that it begins again after reconnecting.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Instant;

use qlease_core::RobotId;

use super::{ClientError, Connection};
use crate::protocol::{Request, Response};

#[derive(Debug)]
pub(super) struct ApplicationSession {
    socket_path: PathBuf,
    connection: Option<Connection>,
    contacts: BTreeMap<RobotId, Request>,
}

impl ApplicationSession {
    pub(super) fn new(socket_path: PathBuf) -> Self {
        Self {
            socket_path,
            connection: None,
            contacts: BTreeMap::new(),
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
