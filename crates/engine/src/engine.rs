use meridian_time::Span;

use crate::ports::*;

/// One lane of a node.
pub struct Engine<D: Disk>(std::marker::PhantomData<D>);

impl<D: Disk> Engine<D> {
    /// The log writes that create a new cluster's replicas on `node`. They are made once, when its
    /// data folder is formatted, and never because a disk is found empty.
    pub fn founding_writes(
        _: &meridian_model::Topology,
        _node: meridian_model::NodeId,
    ) -> LogBatch {
        unimplemented!()
    }

    /// `stored` holds the replicas for which `topology.endpoint` names this lane.
    pub fn new(_config: Config, _disk: D, _stored: Vec<Stored<D::Book>>) -> Self {
        unimplemented!()
    }

    #[cfg(feature = "sabotage")]
    pub fn remove_safeguard(&mut self, _safeguard: Safeguard) {
        unimplemented!()
    }

    /// Takes in a batch of inputs and gives out what follows from them. Returns how long the driver
    /// may wait before the next turn if no input comes. Larger batches are cheaper.
    pub fn turn(
        &mut self,
        _reading: Reading,
        _inputs: impl IntoIterator<Item = Input<D::Book>>,
        _effects: &mut Vec<Effect>,
    ) -> Span {
        unimplemented!()
    }

    pub fn status(&self) -> Status {
        unimplemented!()
    }
}
