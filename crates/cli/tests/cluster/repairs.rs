//! What write-offs under release 0.3.0 left wrong, and 0.4.0 kept, is repaired after the upgrade.
//! `tests/released/record-damage` makes the fixture, and says what was lost.

use meridian_fleet::Goal;
use serde_json::Value;

use crate::harness::eventually;
use crate::released::Released;

#[test]
fn the_damage_of_an_old_releases_write_offs_is_repaired_and_no_fingerprint_changes() {
    let mut cluster = Released::unpack("27-damaged");
    let [then, audit, lookup] = ["then", "audit", "lookup"].map(|name| {
        let path = cluster.dir().join(format!("../answers/{name}.json"));
        serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap()
    });
    assert_eq!(
        (&then["wallets"][0]["held"], &lookup["outcome"]),
        (&100.into(), &"confirmed".into())
    );
    cluster.migrate().succeeds();
    cluster.fleet.reload().unwrap();

    for start in 1..=2 {
        cluster.fleet.up().unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        let held = |flag: &str| {
            cluster.ask(&format!("wallet show 2 {flag}"))["wallets"][0]["held"].clone()
        };
        assert_eq!([held(&format!("--at {}", then["ts"])), held("")], [300, 301]);
        let again = cluster.ask(&format!("audit --at {}", audit["ts"]));
        assert_eq!(again["fingerprint"], audit["fingerprint"]);

        // The payer has 930, of which 301 are held. 30 of the payment of 100 have been refunded.
        for legs in ["2:-630 3:630", "--refunds 3:1 2:71 3:-71"] {
            assert_eq!(
                cluster.ask(&format!("transfer {legs}"))["outcome"],
                "declined",
                "start {start}"
            );
        }
        eventually("the transfer that lost its leg is marked", || {
            cluster.run("lookup --owner 3 --id 8").said().contains("half applied")
        });
        cluster.fleet.kill_all().unwrap();
    }
    cluster.fleet.up().unwrap();
    for legs in ["2:-629 3:629", "--refunds 3:1 2:70 3:-70"] {
        assert_eq!(cluster.ask(&format!("transfer {legs}"))["outcome"], "confirmed");
    }
}
