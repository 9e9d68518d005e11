package outputs

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/record"
)

type Sealer struct {
	commands
	folder, key, public string
	stop                func()
	stopped             chan struct{}
}

// Seal makes a seal every second or two, and kills some of those commands.
func Seal(binary string, cluster *client.Cluster) (*Sealer, error) {
	folder := filepath.Join(filepath.Dir(cluster.Path), "seals")
	running, stop := context.WithCancel(context.Background())
	s := &Sealer{commands{binary, cluster}, folder, folder + ".key", folder + ".pub", stop, make(chan struct{})}
	for _, args := range [][]string{{"genpkey", "-algorithm", "ed25519", "-out", s.key}, {"pkey", "-in", s.key, "-pubout", "-out", s.public}} {
		if err := exec.Command("openssl", args...).Run(); err != nil {
			return nil, err
		}
	}
	go func() {
		defer close(s.stopped)
		for ; running.Err() == nil; time.Sleep(rand.N(2 * time.Second)) {
			life, end := context.WithTimeout(running, 20*time.Second>>rand.N(10))
			if s.seal(life) == nil {
				cluster.NoteReached("seals made under load", 1)
			}
			end()
		}
	}()
	return s, nil
}

func (s *Sealer) seal(ctx context.Context, more ...string) error {
	_, err := s.run(ctx, append([]string{"seal", "--seals", s.folder, "--key-file", s.key, "--accept-changes"}, more...)...)
	return err
}

// Finish records what the seals prove of each identity. It is for when every transfer has its outcome.
func (s *Sealer) Finish(identities []record.Identity) error {
	s.stop()
	<-s.stopped
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	until := s.cluster.Now()
	if err := s.seal(ctx, "--recheck", "--until", fmt.Sprint(until)); err != nil {
		return err
	}
	for _, it := range identities {
		e := &record.Event{Op: record.OpReceipt, Transfer: &record.Transfer{Identity: it}, Result: record.Refused, Start: s.cluster.Now()}
		if err := s.prove(e, until); err != nil {
			return err
		}
		e.End = s.cluster.Now()
		s.cluster.Add(e)
	}
	return nil
}

// prove leaves the event refused if there is no receipt, or none that verifies.
func (s *Sealer) prove(e *record.Event, until int64) error {
	receipt, err := exec.Command(s.binary, "receipt", "--seals", s.folder, "--valid-until", fmt.Sprint(until),
		"--owner", fmt.Sprint(e.Transfer.Owner), "--id", client.Decimal(e.Transfer.High, e.Transfer.Low)).Output()
	if err != nil {
		return nil
	}
	path := s.folder + ".receipt"
	if err := os.WriteFile(path, receipt, 0o600); err != nil {
		return err
	}
	said, err := exec.Command(s.binary, "verify", "--json", "--public-key", s.public, path).Output()
	if err != nil {
		return nil
	}
	var verdict struct {
		Receipts [1]struct {
			Outcome          string
			TS, After, Until int64 `json:",string"`
		}
	}
	err = json.Unmarshal(said, &verdict)
	proved := verdict.Receipts[0]
	if e.Result, e.TS = record.Result(proved.Outcome), proved.TS; proved.Outcome == "absent" {
		e.Result, e.Earliest, e.Latest = record.Nothing, proved.After, proved.Until
	}
	return err
}
