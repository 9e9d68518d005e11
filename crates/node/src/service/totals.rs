//! Strong audits of the totals, any number of which share one scan.
//!
//! A scan reads every wallet, so audits that each had their own would soon be refused, and starve
//! transfers first. Instead those that come while the scanner is busy or resting gather for the next scan.
//! Its timestamp is picked after the last of them has joined, so it is strong for them all.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, Shared};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use meridian_api::{pb, status_of};
use meridian_model::{ReadAt, Refusal, Total};
use meridian_time::Timestamp;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tonic::Status;

use super::answering::Answering;
use super::long::{
    LongReads, Parts, SIGN_OF_LIFE, empty_audit_part, in_time, stream_parts, timestamp_wait,
};
use super::meters::Caller;
use super::progress::Progress;

/// After a scan the next waits twice as long as that one took, within these bounds. So audits take
/// a small share of a node, however many come.
const REST_MIN: Duration = Duration::from_millis(10);
const REST_MAX: Duration = Duration::from_millis(250);
/// Those that gather have no timestamp, and so can be sent no sign of life. When one is due they
/// start a scan although the last has not ended. With so many such scans under way they are refused.
const EXTRA_SCANS: usize = 4;

type Task<T> = Shared<Work<T>>;
type Scan = (Timestamp, Arc<Progress>, Task<Arc<[Total]>>);
type Work<T> = BoxFuture<'static, Result<T, Status>>;
/// Picks a strong timestamp, and gives the work of adding up at it.
type Begin = Box<dyn Fn() -> Work<(Timestamp, Arc<Progress>, Work<Vec<Total>>)> + Send + Sync>;

/// The work has a task of its own, so that its steps do not wake all who wait for it.
fn share<T: Clone + Send + 'static>(
    work: impl Future<Output = Result<T, Status>> + Send + 'static,
) -> Task<T> {
    tokio::spawn(work).map(|ended| ended.expect("a panic ends the process")).boxed().shared()
}

pub struct Totals {
    begin: Begin,
    scanner: Arc<Semaphore>,
    extra_scanners: Arc<Semaphore>,
    gathering: Mutex<Option<Task<Scan>>>,
    answering: Answering,
}

impl Totals {
    pub fn new(long_reads: Arc<LongReads>) -> Arc<Self> {
        Self::of(Box::new(move || {
            let long_reads = long_reads.clone();
            Box::pin(async move {
                let read = long_reads.begin(None, None, ReadAt::Strong).await?;
                Ok((read.at, read.progress.clone(), async move { read.totals().await }.boxed()))
            })
        }))
    }

    fn of(begin: Begin) -> Arc<Self> {
        let [scanner, extra_scanners] = [1, EXTRA_SCANS].map(|it| Arc::new(Semaphore::new(it)));
        Arc::new(Self {
            begin,
            scanner,
            extra_scanners,
            gathering: Mutex::new(None),
            answering: Answering::default(),
        })
    }

    pub async fn audit(
        self: &Arc<Self>,
        Caller { role, place, meters, .. }: Caller,
        thread: &Handle,
    ) -> Result<Parts<pb::AuditPart>, Status> {
        let began = tokio::time::Instant::now();
        let next = self.gathering.lock().get_or_insert_with(|| share(self.clone().scan())).clone();
        let (at, progress, totals) =
            in_time(began + timestamp_wait(meters.lanes.farthest_region(), Duration::ZERO), next)
                .await?;
        let (this, scanned) = (self.clone(), totals.clone());
        let parts = stream_parts(
            (thread, meters.lanes.clone()),
            (place, None),
            (at, began, progress),
            empty_audit_part,
            move |out| async move {
                let totals = totals.await?;
                // All who shared the scan wake together.
                out.wait_with(&totals, this.answering.turn(role)).await?;
                out.send(pb::AuditPart { end: Some(pb::End::default()), ..Default::default() })
                    .await
            },
        );
        // The part may wait long behind a sign of life, and is much larger before it is encoded.
        // So it gets its totals only when the connection takes it.
        let fill = move |part: pb::AuditPart| {
            let totals = scanned.clone();
            async move {
                Ok::<_, Status>(if part.end.is_some() {
                    futures_util::stream::iter(
                        meridian_api::last_audit_parts(at, totals.await?, 0).map(Ok),
                    )
                    .left_stream()
                } else {
                    futures_util::stream::iter([Ok(part)]).right_stream()
                })
            }
        };
        Ok(Box::pin(parts.and_then(fill).try_flatten()))
    }

    async fn scan(self: Arc<Self>) -> Result<Scan, Status> {
        let scanner = self.scanner.clone().acquire_owned();
        let scanner = tokio::time::timeout(SIGN_OF_LIFE, scanner).await;
        *self.gathering.lock() = None;
        let scanner = match scanner {
            Ok(scanner) => scanner.ok(),
            Err(_) => self.extra_scanners.clone().try_acquire_owned().ok(),
        };
        let scanner = scanner.ok_or_else(|| status_of(Refusal::Unavailable))?;
        let (at, progress, adding_up) = (self.begin)().await?;
        let totals = share(async move {
            let began = Instant::now();
            let totals = adding_up.await;
            let rest = (2 * began.elapsed()).clamp(REST_MIN, REST_MAX);
            tokio::spawn(tokio::time::sleep(rest).map(|()| drop(scanner)));
            totals.map(Arc::from)
        });
        Ok((at, progress, totals))
    }
}

#[cfg(test)]
#[tokio::test]
async fn audits_behind_a_stuck_scan_start_their_own_until_too_many_are_under_way() {
    let totals = Totals::of(Box::new(|| {
        Box::pin(async { Ok((Timestamp::ZERO, Progress::new(), std::future::pending().boxed())) })
    }));
    for _ in 0..=EXTRA_SCANS {
        assert!(totals.clone().scan().await.is_ok());
    }
    let status = totals.scan().await.map(drop).unwrap_err();
    assert_eq!(meridian_api::failure_of(&status), Some(Refusal::Unavailable.into()));
}
