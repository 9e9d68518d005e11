//! How many of a region's masters each decision takes.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    /// To tell the time. Each such quorum has an honest master, and any two share a master.
    pub time: usize,
    /// Any two of these share an honest master.
    pub strong: usize,
    /// To start the time anew. These share two masters with each earlier quorum, so one old disk hides nothing.
    pub restart: usize,
}

impl Quorums {
    pub fn new(masters: usize, liars: usize) -> Self {
        let strong = (masters + liars) / 2 + 1;
        let time = if masters > 3 * liars { strong } else { (masters / 2).max(liars) + 1 };
        Self { time, strong, restart: (masters + 2).saturating_sub(time).min(masters).max(time) }
    }
}

#[test]
fn quorums_overlap_as_they_must() {
    for masters in 1..=crate::agreement::SOURCES_MAX {
        for liars in 0..masters {
            let Quorums { time, strong, restart } = Quorums::new(masters, liars);
            assert!(time > liars && 2 * time > masters && 2 * strong > masters + liars);
            assert!(restart + time >= masters + 2 || masters == 1);
            assert!(time <= strong && strong <= masters && restart <= masters);
            assert!(masters <= 2 * liars || time + liars <= masters, "liars could stop the time");
        }
    }
}
