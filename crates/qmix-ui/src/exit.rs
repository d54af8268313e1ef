//! Exit codes of failed commands.

/// The reason for a nonzero exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    /// Any error without another status.
    Failure = 1,
    /// An argument, a configuration file or an input file is invalid.
    BadInput = 2,
    /// The network refused a tip before its packet was posted.
    Refused = 3,
    /// A packet was posted and has no receipt.
    Pending = 4,
}

impl ExitStatus {
    /// Returns the status attached by [`WithExitStatus::with_exit_status`], or `Failure`.
    pub fn from_error(error: &anyhow::Error) -> Self {
        error.downcast_ref::<StatusError>().map_or(Self::Failure, |error| error.status)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{cause:#}")]
struct StatusError {
    status: ExitStatus,
    cause: anyhow::Error,
}

/// Attaches an exit code to an error that has none.
pub trait WithExitStatus<T> {
    fn with_exit_status(self, status: ExitStatus) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> WithExitStatus<T> for Result<T, E> {
    fn with_exit_status(self, status: ExitStatus) -> anyhow::Result<T> {
        self.map_err(|cause| {
            let cause: anyhow::Error = cause.into();
            if cause.is::<StatusError>() { cause } else { StatusError { status, cause }.into() }
        })
    }
}
