//! What waits for a lane's next turn.
//!
//! Requests and frames are bounded separately, and a turn takes every frame but only so many
//! requests, so clients can never crowd out replication. Their tokens take turns.

use bytes::BytesMut;
use meridian_engine::{FairQueue, Input};
use meridian_model::Endpoint;
use parking_lot::Mutex;

use super::callers::Submission;

/// In units of [`Submission::weight`]: about a turn's worth, which takes a few milliseconds.
const WEIGHT_PER_TURN: usize = 2_048;
/// A request behind more than this would be too late anyway. One token may have so much waiting, and all
/// together under twice that: each only as much as is then left for the others.
const WEIGHT_MAX: usize = 16 * WEIGHT_PER_TURN;
const FRAME_BYTES_MAX: usize = 128 << 20;
/// A buffer that one burst made larger than this is not kept.
const KEPT_BYTES_MAX: usize = 4 << 20;

pub struct Inbox<B> {
    state: Mutex<State<B>>,
}

struct State<B> {
    inputs: Vec<Input<B>>,
    frames: Frames,
    submissions: FairQueue<Submission>,
    status_wanted: bool,
}

/// Frames back to back. Copying one costs less than a buffer that one thread allocates and another
/// frees, and the lane then reads them all in one sweep of memory.
#[derive(Default)]
pub struct Frames {
    bytes: BytesMut,
    /// The sender and the length of each, and whether it came under a newer cluster file.
    index: Vec<(Endpoint, u32, bool)>,
}

impl Frames {
    pub fn drain<B>(&mut self) -> impl Iterator<Item = Input<B>> {
        let mut bytes = self.bytes.split().freeze();
        if bytes.len() > KEPT_BYTES_MAX {
            self.bytes = BytesMut::new();
        }
        let frame = move |(from, length, is_under_newer_file)| {
            let frame = bytes.split_to(length as usize);
            match is_under_newer_file {
                false => Input::Frame { from, frame },
                true => Input::FrameUnderNewerFile { from, frame },
            }
        };
        self.index.drain(..).map(frame)
    }
}

/// One turn's worth. The lane keeps it, so that its vectors are reused.
pub struct Mail<B> {
    pub inputs: Vec<Input<B>>,
    pub frames: Frames,
    pub submissions: Vec<Submission>,
    pub status_wanted: bool,
}

impl<B> Default for Mail<B> {
    fn default() -> Self {
        Self {
            inputs: Vec::new(),
            frames: Frames::default(),
            submissions: Vec::new(),
            status_wanted: false,
        }
    }
}

impl<B> Default for Inbox<B> {
    fn default() -> Self {
        let state = State {
            inputs: Vec::new(),
            frames: Frames::default(),
            submissions: FairQueue::default(),
            status_wanted: false,
        };
        Self { state: Mutex::new(state) }
    }
}

impl<B> Inbox<B> {
    /// Gives the submission back if the lane has too many waiting.
    #[expect(clippy::result_large_err, reason = "it is what was passed in")]
    pub fn submit(&self, submission: Submission) -> Result<(), Submission> {
        let mut state = self.state.lock();
        let (queue, token) = (&mut state.submissions, submission.token);
        if queue.weight() + queue.weight_of(token) >= 2 * WEIGHT_MAX {
            return Err(submission);
        }
        queue.push(token, submission.weight, submission);
        Ok(())
    }

    /// Returns false, and drops the frame, if the lane has too many waiting.
    pub fn frame(&self, from: Endpoint, frame: &[u8], is_under_newer_file: bool) -> bool {
        let frames = &mut self.state.lock().frames;
        if frames.bytes.len() + size_of_val(&frames.index[..]) >= FRAME_BYTES_MAX {
            return false;
        }
        frames.bytes.extend_from_slice(frame);
        let length = frame.len().try_into().expect("the transport limits a frame");
        frames.index.push((from, length, is_under_newer_file));
        true
    }

    /// For inputs that must not be lost. They are bounded by what the engine or an operator asked for.
    pub fn tell(&self, input: Input<B>) {
        let mut state = self.state.lock();
        state.inputs.push(input);
    }

    pub fn want_status(&self) {
        let mut state = self.state.lock();
        state.status_wanted = true;
    }

    /// Fills the emptied `mail`. Returns whether requests are left for another turn.
    pub fn collect(&self, mail: &mut Mail<B>) -> bool {
        let mut state = self.state.lock();
        std::mem::swap(&mut state.inputs, &mut mail.inputs);
        // Back to the start of the buffer, now that the last turn has let go of it.
        let _ = mail.frames.bytes.try_reclaim(mail.frames.bytes.capacity() + 1);
        std::mem::swap(&mut state.frames, &mut mail.frames);
        mail.status_wanted = std::mem::take(&mut state.status_wanted);
        let mut taken = 0;
        while taken < WEIGHT_PER_TURN
            && let Some((_, submission)) = state.submissions.pop()
        {
            taken += submission.weight;
            mail.submissions.push(submission);
        }
        state.submissions.weight() > 0
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::Request;

    use super::*;

    const PEER: Endpoint = Endpoint { node: 1, lane: 0 };

    #[test]
    fn a_flood_of_requests_is_refused_and_does_not_hold_up_frames() {
        let inbox = Inbox::<()>::default();
        let taken =
            (0..2 * WEIGHT_MAX).filter(|_| inbox.submit(Submission::one(Request::Now).0).is_ok());
        assert_eq!(taken.count(), WEIGHT_MAX);
        assert!(inbox.frame(PEER, b"heartbeat", false));
        inbox.tell(Input::Persisted { batch: 1 });

        let mut mail = Mail::default();
        inbox.collect(&mut mail);
        assert_eq!((mail.inputs.len(), mail.submissions.len()), (1, WEIGHT_PER_TURN));
        let frames: Vec<Input<()>> = mail.frames.drain().collect();
        assert!(
            matches!(&frames[..], [Input::Frame { from: PEER, frame }] if frame == "heartbeat")
        );
        assert!(inbox.submit(Submission::one(Request::Now).0).is_ok());
    }

    #[test]
    fn one_tokens_flood_neither_keeps_out_another_nor_holds_it_up() {
        let (inbox, mut mail) = (Inbox::<()>::default(), Mail::default());
        let submit = |token| inbox.submit(Submission::one(Request::Now).0.by(token)).is_ok();
        while submit(1) {}
        assert!(submit(2));
        inbox.collect(&mut mail);
        assert!(mail.submissions.iter().any(|it| it.token == 2));
    }

    #[test]
    fn a_flood_of_frames_is_dropped_but_the_log_is_still_heard() {
        let inbox = Inbox::<()>::default();
        let frame = vec![0; FRAME_BYTES_MAX / 4];
        assert_eq!((0..9).filter(|_| inbox.frame(PEER, &frame, false)).count(), 4);
        inbox.tell(Input::Persisted { batch: 1 });

        let mut mail = Mail::default();
        inbox.collect(&mut mail);
        assert!(matches!(mail.inputs.last(), Some(Input::Persisted { batch: 1 })));
        assert!(inbox.frame(PEER, &frame, false));
    }
}
