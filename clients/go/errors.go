package meridian

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/clients/go/pb"
)

// The error of a request is exactly one of these, by [errors.Is]. Only ErrUnknown may have had an effect.
var (
	// ErrDeclined is a transfer's final outcome. To try again, use a new id. See [DeclinedError].
	ErrDeclined = errors.New("declined")
	// ErrInvalid means that the request will fail again as it is. See [InvalidError].
	ErrInvalid = errors.New("invalid")
	// ErrConflict means that the owner and id already have an outcome, for other content.
	ErrConflict = errors.New("this owner and id already have an outcome, for another transfer")
	// ErrDenied means that the token is missing, wrong or too weak.
	ErrDenied = errors.New("access denied")
	// ErrRefused means that no try had an effect. The request may succeed later.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that some try may have taken effect, or may yet. Send the same request again.
	ErrUnknown = errors.New("the outcome is unknown")
)

// ErrHalfApplied is an [ErrUnknown] that is final: some legs were posted, and the owner's shard has since lost
// the transfer. A new id would post those legs twice. Tell an operator.
var ErrHalfApplied = fmt.Errorf("half applied, so %w", ErrUnknown)

// A DeclinedError names the rule that was met, and the wallet that it is about, or else the owner.
type DeclinedError struct {
	Wallet    uint64
	Timestamp Timestamp
	// Reason is as in the guide to payments, such as "funds" or "frozen".
	Reason string
}

func (e *DeclinedError) Error() string {
	return fmt.Sprintf("declined on wallet %d, for the reason: %s", e.Wallet, e.Reason)
}

func (e *DeclinedError) Unwrap() error { return ErrDeclined }

// An InvalidError says what is wrong with a request.
type InvalidError struct {
	// Kind is as in the API guide, such as "UNKNOWN_WALLET".
	Kind    string
	Message string
	// Wallet is the one at fault, for the kinds that name one.
	Wallet uint64
	// Timestamp is set likewise. After "HISTORY_LOST", read the feed again from there.
	Timestamp Timestamp
}

func (e *InvalidError) Error() string { return e.Message }

func (e *InvalidError) Unwrap() error { return ErrInvalid }

func invalid(kind, format string, values ...any) error {
	return &InvalidError{Kind: kind, Message: fmt.Sprintf(format, values...)}
}

// A failure is the end of one try. A status code does not prove that the try had no effect, since a
// broken connection gives the same codes as a refusal. Only the node's own word does, or not having sent it.
type failure struct {
	message  string
	noEffect bool
	// permanent is set if trying again cannot help.
	permanent error
	// denial is the status of a call that was denied as a whole.
	denial codes.Code
	// shun is how long to pass the node over, if it is itself at fault.
	shun time.Duration
	// retryAfter is set if the node has no room.
	retryAfter time.Duration
	// isOverLimit is set if what has no room is the caller's share of that node alone.
	isOverLimit bool
	// cause is why else the node has no room.
	cause string
}

const causeBusy, causeLasting = "busy", "lasting"

// isExcess reports whether the node is sent more than it can do.
func (f *failure) isExcess() bool { return f.cause == causeBusy || f.cause == causeLasting }

func (n *node) late(shun time.Duration) *failure {
	return &failure{message: n.address() + ": no answer came in time", shun: shun}
}

func (n *node) malformed(what string) *failure {
	return &failure{message: n.address() + ": " + what, shun: shunTime}
}

// said is what the node's own word amounts to.
func (n *node) said(word *pb.Failure) *failure {
	f := &failure{message: n.address() + ": " + word.GetMessage()}
	if bad := word.GetInvalid(); bad != nil {
		f.noEffect = true
		f.permanent = &InvalidError{strings.TrimPrefix(bad.Kind.String(), "KIND_"), word.Message, bad.Wallet, Timestamp(bad.Timestamp)}
		if bad.Kind == pb.Invalid_KIND_DEBIT_DENIED || bad.Kind == pb.Invalid_KIND_READ_DENIED || bad.Kind == pb.Invalid_KIND_NOT_PERMITTED {
			f.permanent = fmt.Errorf("%w: %s", ErrDenied, word.Message)
		}
	}
	if word.GetHalfApplied() != nil {
		f.permanent = fmt.Errorf("%w: %s", ErrHalfApplied, word.Message)
	}
	if refused := word.GetRefused(); refused != nil {
		f.noEffect, f.retryAfter = true, time.Duration(refused.RetryAfterNanos)
		f.isOverLimit, f.cause = refused.Limit != "", refused.Cause
		switch refused.Reason {
		case pb.Refused_REASON_CLOCK_UNSYNCHRONISED, pb.Refused_REASON_CLOCK_TOO_UNCERTAIN,
			pb.Refused_REASON_CLOCK_NOT_JOINED, pb.Refused_REASON_NO_WITNESS:
			f.shun = shunTime
		}
	}
	return f
}

// failed is what a failed gRPC call amounts to.
func (n *node) failed(err error, trailer metadata.MD) *failure {
	ended := status.Convert(err)
	f := &failure{message: n.address() + ": " + ended.Message(), shun: shunTime}
	switch ended.Code() {
	case codes.Unauthenticated, codes.PermissionDenied:
		return &failure{message: f.message, noEffect: true, denial: ended.Code(), permanent: fmt.Errorf("%w: %s", ErrDenied, ended.Message())}
	case codes.Canceled, codes.DeadlineExceeded:
		// The caller has stopped waiting, or the watcher has found the node silent and shunned it.
		return n.late(0)
	}
	word := &pb.Failure{}
	if said := trailer.Get("meridian-failure-bin"); len(said) > 0 && proto.Unmarshal([]byte(said[0]), word) == nil {
		return n.said(word)
	}
	return f
}

// unsent marks a failure that came before the request left.
func unsent(f *failure) *failure {
	copied := *f
	copied.noEffect = true
	return &copied
}
