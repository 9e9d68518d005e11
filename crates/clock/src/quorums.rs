//! How many of a region's masters each decision takes.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    /// To tell the time. Each such quorum has an honest master, and any two share a master.
    pub time: usize,
    /// Any two of these share an honest master.
    pub strong: usize,
    /// To start the time anew. These share two masters with each earlier quorum, so one old disk hides nothing.
    pub restart: usize,
    /// To give back an offset. These share an honest master with each quorum that tells the time.
    pub absorb: usize,
}

impl Quorums {
    pub fn new(masters: usize, liars: usize) -> Self {
        let strong = (masters + liars) / 2 + 1;
        let time = if masters > 3 * liars { strong } else { (masters / 2).max(liars) + 1 };
        let sharing =
            |shared: usize| (masters + shared).saturating_sub(time).min(masters).max(time);
        Self { time, strong, restart: sharing(2), absorb: sharing(liars + 1) }
    }
}

#[test]
fn quorums_overlap_as_they_must() {
    for masters in 1..=crate::agreement::SOURCES_MAX {
        for liars in 0..masters {
            let Quorums { time, strong, restart, absorb } = Quorums::new(masters, liars);
            assert!(time > liars && 2 * time > masters && 2 * strong > masters + liars);
            assert!(restart + time >= masters + 2 || masters == 1);
            assert!(absorb + time > masters + liars && absorb <= masters);
            assert!(time <= strong && strong <= masters && restart <= masters);
            assert!(masters <= 2 * liars || time + liars <= masters, "liars could stop the time");
        }
    }
}
