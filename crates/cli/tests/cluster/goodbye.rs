//! What a plain client of gRPC sees when its node is told to stop.

use meridian_cluster::Role;

use crate::harness::Cluster;
use crate::raw::{EXCHANGE, Raw, head};

const GOAWAY: u8 = 0x7;

#[test]
fn a_node_that_stops_names_the_last_call_that_it_took() {
    let mut cluster = Cluster::start();
    let mut raw = Raw::connect(&cluster, 65_535);
    for stream in [1, 3] {
        raw.begin(stream, &head(&cluster, Role::Payer, EXCHANGE)).unwrap();
    }
    raw.settle().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.fleet.stop("node0").unwrap());
        let frame = raw.wait_for(|it| it.kind == GOAWAY).unwrap();
        assert_eq!(frame.payload[..8], [0, 0, 0, 3, 0, 0, 0, 0], "the last stream, and no error");
    });
}
