package meridian

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"meridian.example/meridian/clients/go/pb"
)

var (
	payment    = Transfer{ID: IDOf(7), Legs: []Leg{{2, 5}, {3, -5}}}
	lost       = &pb.Failure{Message: "the stream breaks"}
	noWallet   = &pb.Failure{Class: &pb.Failure_Invalid{Invalid: &pb.Invalid{Kind: pb.Invalid_KIND_UNKNOWN_WALLET, Wallet: 2}}}
	overloaded = &pb.Failure{Class: &pb.Failure_Refused{Refused: &pb.Refused{Reason: pb.Refused_REASON_OVERLOADED, RetryAfterNanos: 2e8}}}
)

// A standIn is a node whose judge gives the failure of each batch in turn, or nil to confirm it.
type standIn struct {
	pb.UnimplementedLedgerServer
	judge   func(ctx context.Context, serial int) *pb.Failure
	mu      sync.Mutex
	batches []*pb.TransferColumns
	untils  []int64
}

func inTurn(failures ...*pb.Failure) *standIn {
	return &standIn{judge: func(_ context.Context, serial int) *pb.Failure { return failures[min(serial, len(failures)-1)] }}
}

func (s *standIn) sent() []*pb.TransferColumns {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.batches)
}

func (s *standIn) Routes(context.Context, *pb.RoutesRequest) (*pb.RoutesReply, error) {
	return &pb.RoutesReply{}, nil
}

func (s *standIn) Exchange(stream pb.Ledger_ExchangeServer) error {
	batch, err := stream.Recv()
	if err != nil {
		return err
	}
	s.mu.Lock()
	serial, tags := len(s.batches), batch.Transfers.Tags
	s.batches = append(s.batches, batch.Transfers)
	s.mu.Unlock()
	switch failure := s.judge(stream.Context(), serial); failure {
	case lost:
		return status.Error(codes.Unavailable, "broken")
	case nil:
		return stream.Send(&pb.Answers{Confirmed: &pb.ConfirmedColumns{Tags: tags, Timestamps: slices.Repeat([]int64{9}, len(tags))}})
	default:
		return stream.Send(&pb.Answers{Failed: []*pb.FailedItems{{Tags: tags, Failure: failure}}})
	}
}

// Journal has five commits, but never sends more than two before the stream ends without its marker.
func (s *standIn) Journal(request *pb.JournalRequest, stream pb.Ledger_JournalServer) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.untils = append(s.untils, request.Period.Until.Nanos)
	part, cursor := &pb.JournalPart{Timestamp: 77}, request.Period.GetAfterCursor()
	for len(part.Commits) < 2 && len(cursor) < 5 {
		cursor += "c"
		part.Commits = append(part.Commits, &pb.Commit{Timestamp: int64(len(cursor)), Cursor: cursor})
	}
	if len(cursor) == 5 {
		part.End = &pb.End{Rows: uint64(len(part.Commits))}
	}
	return stream.Send(part)
}

func (s *standIn) Audit(_ *pb.AuditRequest, stream pb.Ledger_AuditServer) error {
	return stream.Send(&pb.AuditPart{Timestamp: 77, Balances: []*pb.BalanceRun{{Wallets: []uint64{1}, Balances: []int64{1}}}})
}

func clientOf(t *testing.T, nodes ...*standIn) *Client {
	options := Options{Timeout: time.Minute}
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		pb.RegisterLedgerServer(server, node)
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		options.Addresses = append(options.Addresses, listener.Addr().String())
	}
	client, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func TestOnlyTheNodesWordOnEveryTryRulesOutAnEffect(t *testing.T) {
	for name, test := range map[string]struct {
		node  *standIn
		want  error
		tries int
	}{
		"rejected":               {inTurn(noWallet), ErrInvalid, 1},
		"refused, then rejected": {inTurn(overloaded, noWallet), ErrInvalid, 2},
		"lost, then rejected":    {inTurn(lost, noWallet), ErrUnknown, 2},
		"half applied":           {inTurn(&pb.Failure{Class: &pb.Failure_HalfApplied{}}), ErrHalfApplied, 1},
		"lost, then confirmed":   {inTurn(lost, overloaded, nil), nil, 3},
	} {
		_, err := clientOf(t, test.node).Transfer(t.Context(), payment)
		if sent := test.node.sent(); !errors.Is(err, test.want) || len(sent) != test.tries {
			t.Errorf("%s: %v after %d tries", name, err, len(sent))
		}
		for _, batch := range test.node.sent() {
			if batch.IdLow[0] != 7 || batch.Owners[0] != 3 {
				t.Errorf("%s: a try has another identity: %v", name, batch)
			}
		}
	}
}

func TestARefusalDoesNotSettleAnEarlierTryThatWasLost(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	node := &standIn{judge: func(_ context.Context, serial int) *pb.Failure {
		if serial == 0 {
			return lost
		}
		time.AfterFunc(100*time.Millisecond, cancel)
		return overloaded
	}}
	if _, err := clientOf(t, node).Transfer(ctx, payment); !errors.Is(err, ErrUnknown) || errors.Is(err, ErrRefused) {
		t.Error(err)
	}
}

func TestASlowTryLeavesDoubtUnlessItIsAnsweredToo(t *testing.T) {
	for first, want := range map[*pb.Failure]error{noWallet: ErrInvalid, nil: nil, lost: ErrUnknown} {
		secondCame := make(chan struct{})
		node := &standIn{judge: func(_ context.Context, serial int) *pb.Failure {
			if serial == 0 {
				<-secondCame
				return first
			}
			if serial == 1 {
				close(secondCame)
			}
			return noWallet
		}}
		if _, err := clientOf(t, node).Transfer(t.Context(), payment); !errors.Is(err, want) {
			t.Errorf("%v, and not %v", err, want)
		}
	}
}

func TestARequestCarriesTheHighestTimestampSeen(t *testing.T) {
	node := inTurn(nil)
	client := clientOf(t, node)
	for _, seen := range []int64{0, 9} {
		_, err := client.Transfer(t.Context(), payment)
		if sent := node.sent(); err != nil || sent[len(sent)-1].Seen[0] != seen {
			t.Error(err, sent)
		}
	}
}

func TestATransferThatNeverLeftIsRefused(t *testing.T) {
	dead, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dead.Close()
	client, _ := New(Options{Addresses: []string{dead.Addr().String()}, Timeout: 300 * time.Millisecond})
	defer client.Close()
	if _, err := client.Transfer(t.Context(), payment); !errors.Is(err, ErrRefused) {
		t.Error(err)
	}
}

func TestARequestLeavesNodesThatAreAliveButFailEveryTry(t *testing.T) {
	cutOff := inTurn(&pb.Failure{})
	if _, err := clientOf(t, cutOff, cutOff, inTurn(nil)).Transfer(t.Context(), payment); err != nil || len(cutOff.sent()) != 2 {
		t.Errorf("%v after %d failed tries", err, len(cutOff.sent()))
	}
}

func TestATimeThatDoesNotFitIsInvalidAndIsNotSent(t *testing.T) {
	node, far := inTurn(nil), time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)
	client, legs := clientOf(t, node), payment.Legs
	for _, operation := range []Operation{
		Hold{ID: NewID(), Legs: legs, ExpiresAt: TimestampOf(far)},
		Hold{ID: NewID(), Legs: legs, ExpiresAt: TimestampOf(time.Time{})},
		Hold{ID: NewID(), Legs: legs, ExpiresAfter: time.Until(far)},
		Void{ID: NewID(), Hold: Identity{1, NewID()}, ValidUntil: TimestampOf(far)},
	} {
		if _, err := client.Apply(t.Context(), operation); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "2262") {
			t.Errorf("%+v: %v", operation, err)
		}
	}
	if _, err := client.Transfer(t.Context(), Transfer{ID: NewID(), Legs: legs, ValidUntil: TimestampOf(far)}); !errors.Is(err, ErrInvalid) {
		t.Errorf("a transfer's deadline: %v", err)
	}
	if len(node.sent()) != 0 {
		t.Error("one was sent")
	}
}

func TestABadTransferFailsAloneAmongThoseThatShareBatches(t *testing.T) {
	node := inTurn(nil)
	bad := []Transfer{{Legs: payment.Legs}, {ID: NewID(), Legs: payment.Legs, Reference: "\xff"}}
	results := clientOf(t, node).TransferMany(t.Context(), append(bad, slices.Repeat([]Transfer{payment}, 5000)...))
	for i, result := range results {
		if i < len(bad) && !errors.Is(result.Err, ErrInvalid) || i >= len(bad) && result != (Result{Timestamp: 9}) {
			t.Fatalf("transfer %d: %v", i, result)
		}
	}
	if !slices.ContainsFunc(node.sent(), func(batch *pb.TransferColumns) bool { return len(batch.Tags) > 1 }) {
		t.Error("no two shared a batch")
	}
}

func TestAJournalThatIsCutShortGoesOnAtTheSameTimestamp(t *testing.T) {
	node := &standIn{}
	var times []Timestamp
	for commit, err := range clientOf(t, node).Journal(t.Context(), Period{}) {
		if err != nil {
			t.Fatal(err)
		}
		times = append(times, commit.Timestamp)
	}
	if !slices.Equal(times, []Timestamp{1, 2, 3, 4, 5}) || !slices.Equal(node.untils, []int64{0, 77, 77}) {
		t.Error(times, node.untils)
	}
}

func TestAListOfBalancesWithoutItsEndNeverLooksComplete(t *testing.T) {
	var errs []error
	for _, err := range clientOf(t, &standIn{}).EveryBalance(t.Context(), Strong()) {
		errs = append(errs, err)
	}
	if len(errs) != 2 || errs[0] != nil || !errors.Is(errs[1], ErrRefused) {
		t.Error(errs)
	}
}
