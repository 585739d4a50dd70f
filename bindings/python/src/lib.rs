//! The extension module `qlease._native`. Its types are declared in `python/qlease/_native.pyi`.

mod client;
mod detections;
mod entry;
mod errors;
mod results;
mod surroundings;
mod verifier;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::detections::{Detection, DetectionResult, Match, Pose};
    #[pymodule_export]
    use crate::entry::Challenge;
    #[pymodule_export]
    use crate::errors::{
        AgentUnavailableError, LimitReachedError, NotReadyError, QleaseError, RejectedError,
    };
    #[pymodule_export]
    use crate::results::{Admission, Motion, SpeedLimit, Verdict};
    #[pymodule_export]
    use crate::surroundings::{Surroundings, UntrustedNeighbour};
    #[pymodule_export]
    use crate::verifier::{Door, HolderChallenge, LeaseVerifier};
}
