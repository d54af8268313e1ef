//! The actions that must wait for earlier records.

use std::sync::Arc;

use qmix_protocol::api::Response;
use qmix_protocol::driver::Event;
use qmix_protocol::{CascadeId, Peer};
use tokio::sync::oneshot;

use crate::services::Services;
use crate::transport::{Command, Transport};

pub enum Effect {
    Transport(Peer, Command),
    Respond(oneshot::Sender<Response>, Response),
    /// Runs a function that does not block.
    Call(Box<dyn FnOnce() + Send>),
    Emit(Event),
}

pub struct EffectExecutor {
    pub cascade: CascadeId,
    pub services: Arc<Services>,
    pub transport: Arc<Transport>,
}

impl EffectExecutor {
    pub fn execute_effects(&self, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Transport(peer, command) => self.transport.submit_command(peer, command),
                // The client may have left.
                Effect::Respond(sender, response) => drop(sender.send(response)),
                Effect::Call(function) => function(),
                Effect::Emit(event) => {
                    self.services.metrics.record_event(self.cascade, &event);
                    (self.services.report_event)(self.cascade, &event);
                }
            }
        }
    }
}
