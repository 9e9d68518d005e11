//! A reference and its masters on loopback, as threads of this process. True time is the system clock.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meridian_cluster::{NtpKey, Secret};
use meridian_time::{Span, Timestamp};

use crate::os::socket::StampedSocket;
use crate::{
    ClockOptions, MasterFiles, MasterOptions, MasterServer, Reference, ServerKeys, Stage,
    TimeSource, Upstream, os,
};

const PATIENCE: Duration = Duration::from_secs(60);

pub struct LocalMasters {
    pub masters: Vec<MasterServer>,
    pub reference: Reference,
    /// The masters, as a clock asks them.
    pub sources: Vec<TimeSource>,
    /// They all have the same.
    pub keys: ServerKeys,
    _folder: tempfile::TempDir,
}

impl LocalMasters {
    /// Returns once every master serves.
    pub fn start(count: usize, has_keys: bool) -> Result<Self> {
        let (listen, folder) = (SocketAddr::from(([127, 0, 0, 1], 0)), tempfile::tempdir()?);
        let secret = u128::from(os::random()) << 64 | u128::from(os::random());
        let secret = NtpKey { id: 1, bytes: Secret::new(secret.to_ne_bytes()) };
        let keys = ServerKeys {
            secrets: Vec::from_iter(has_keys.then_some(secret)),
            of_elders: Vec::new(),
        };
        let reference = Reference::start(listen, keys.clone())?;
        let upstream = Upstream::References(vec![TimeSource::at(
            "reference",
            reference.address(),
            keys.with_id(1),
        )]);
        let (mut sockets, mut sources) = (Vec::new(), Vec::new());
        for place in 0..count {
            sockets.push(StampedSocket::bind(listen)?);
            let address = sockets[place].local_address()?;
            sources.push(TimeSource::at(
                &format!("master{place}"),
                address,
                keys.with_id(place as u32 + 2),
            ));
        }
        let start = |(me, socket)| {
            let [ceiling, counts, epoch] =
                ["ceiling", "counts", "epoch"].map(|it| folder.path().join(format!("{me}.{it}")));
            let options = MasterOptions {
                masters: sources.iter().map(|it| (0, it.clone())).collect(),
                me,
                liars: (count - 1) / 2,
                upstream: upstream.clone(),
                floor: Timestamp::ZERO,
                trusts_disks: false,
                revoked_askers: Vec::new(),
            };
            MasterServer::start_on(
                socket,
                keys.clone(),
                &MasterFiles { ceiling, counts, epoch },
                options,
            )
        };
        let masters = sockets.into_iter().enumerate().map(start).collect::<Result<Vec<_>, _>>()?;
        let began = Instant::now();
        while let Some(stage) =
            masters.iter().map(|it| it.status().stage).find(|it| *it != Stage::Serving)
        {
            ensure!(began.elapsed() < PATIENCE, "a master does not serve: {stage}");
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(Self { masters, reference, sources, keys, _folder: folder })
    }

    /// A clock that follows all the masters, and allows as many liars as they can outvote.
    pub fn clock_options(&self, poll: Span) -> ClockOptions {
        ClockOptions::new(self.sources.clone(), (self.sources.len() - 1) / 2, poll)
    }
}
