// Package outputs records what the commands give to other systems: a webhook's events, an export, and receipts.
package outputs

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/record"
)

const patience = 2 * time.Minute

type commands struct {
	binary  string
	cluster *client.Cluster
}

type Commands struct {
	commands
	secret  string
	sink    []string // Its arguments.
	stop    func()
	stopped chan struct{}

	mutex      sync.Mutex
	cursors    map[string]bool
	deliveries uint64
}

// Start runs a sink, and kills it every few seconds. A write-off would end it for good, so the run may have none.
func Start(binary string, cluster *client.Cluster) (*Commands, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	files := filepath.Join(filepath.Dir(cluster.Path), "webhook")
	c := &Commands{commands: commands{binary, cluster}, secret: rand.Text() + rand.Text(), stopped: make(chan struct{}), cursors: map[string]bool{},
		sink: []string{"feed", "--to", "http://" + listener.Addr().String(), "--secret-file", files + ".secret", "--cursor-file", files + ".cursor"}}
	if err := os.WriteFile(files+".secret", []byte(base64.StdEncoding.EncodeToString([]byte(c.secret))), 0o600); err != nil {
		return nil, err
	}
	go http.Serve(listener, c)
	running, stop := context.WithCancel(context.Background())
	c.stop = stop
	go func() {
		defer close(c.stopped)
		for running.Err() == nil {
			life, end := context.WithTimeout(running, mathrand.N(8*time.Second))
			if _, err := c.run(life, c.sink...); life.Err() == nil {
				cluster.Broken("", "the sink ended by itself: %v", err)
				<-life.Done()
			}
			end()
		}
	}()
	return c, nil
}

func (c commands) run(ctx context.Context, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, c.binary, slices.Concat(args, []string{"--cluster", c.cluster.Path})...)
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("meridian %s: %w: %s", args[0], err, complaint.Bytes()[max(0, complaint.Len()-400):])
	}
	return out, err
}

// Finish is for when every transfer has its outcome.
func (c *Commands) Finish() error {
	c.stop()
	<-c.stopped
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	until := c.cluster.Now()
	_, undelivered := c.run(ctx, append(c.sink, "--until", fmt.Sprint(until))...)
	_, unbalanced := c.run(ctx, "totals")
	return errors.Join(undelivered, unbalanced, c.export(ctx, until))
}

// ServeHTTP fails now and then, before or after it has taken the events.
func (c *Commands) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil || mathrand.N(200) == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	mac := hmac.New(sha256.New, []byte(c.secret))
	fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("webhook-id"), r.Header.Get("webhook-timestamp"), body)
	if r.Header.Get("webhook-signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
		c.cluster.Broken("", "a webhook's signature is wrong")
	}
	if err := c.take(body); err != nil {
		c.cluster.Broken("", "a webhook's body: %v", err)
	}
	if mathrand.N(200) == 0 {
		w.WriteHeader(http.StatusInternalServerError)
	}
}

func (c *Commands) take(body []byte) error {
	var delivery struct {
		Events []struct {
			Kind, Cursor, ID, Reference string
			Owner                       uint64
			TS                          int64 `json:",string"`
			DeclinedTS                  int64 `json:"declined_ts,string"`
			Legs                        [][2]int64
			Keys                        []string
			Metadata                    map[string]string
		}
	}
	if err := json.Unmarshal(body, &delivery); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deliveries++
	e := &record.Event{Op: record.OpWebhook, Result: record.OK, Count: c.deliveries, Start: c.cluster.Now(), End: c.cluster.Now()}
	for _, event := range delivery.Events {
		if c.cursors[event.Cursor] || event.ID == "" {
			continue
		}
		c.cursors[event.Cursor] = true
		t := &record.Transfer{Reference: event.Reference, Keys: slices.Sorted(slices.Values(event.Keys)), Metadata: event.Metadata}
		t.Owner = event.Owner
		t.High, t.Low = client.Halves(event.ID, 10)
		for _, leg := range event.Legs {
			t.Legs = append(t.Legs, record.Leg{Wallet: uint64(leg[0]), Change: leg[1]})
		}
		if event.Kind == "decline" {
			e.Items = append(e.Items, record.Item{Place: event.TS, Decided: &record.Event{Op: record.OpWebhook, Result: record.Declined, TS: event.DeclinedTS, Found: t}})
		} else {
			e.Commits = append(e.Commits, record.Commit{TS: event.TS, Transfer: t})
		}
	}
	c.cluster.Add(e)
	return nil
}

func (c *Commands) export(ctx context.Context, until int64) error {
	e := &record.Event{Op: record.OpExport, Result: record.OK, TS: until, Start: c.cluster.Now()}
	text, err := c.run(ctx, "export", "--format", "csv", "--to", "-", "--until", fmt.Sprint(until))
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF")))).ReadAll()
	if err != nil {
		return err
	}
	for _, row := range rows[1:] {
		cell := func(name string) string { return row[slices.Index(rows[0], name)] }
		number := func(name string) int64 {
			n, failure := strconv.ParseInt(cell(name), 10, 64)
			err = cmp.Or(err, failure)
			return n
		}
		at, failure := time.Parse(time.RFC3339Nano, cell("time"))
		commit := record.Commit{TS: at.UnixNano(), Transfer: &record.Transfer{Reference: cell("reference")}}
		commit.Owner = uint64(number("owner"))
		commit.High, commit.Low = client.Halves(strings.ReplaceAll(cell("id"), "-", ""), 16)
		err = cmp.Or(err, failure, json.Unmarshal([]byte(cmp.Or(cell("keys"), "[]")), &commit.Keys), json.Unmarshal([]byte(cmp.Or(cell("metadata"), "{}")), &commit.Metadata))
		if n := len(e.Commits); n == 0 || e.Commits[n-1].Position() != commit.Position() {
			e.Commits = append(e.Commits, commit)
		}
		last := e.Commits[len(e.Commits)-1]
		last.Legs = append(last.Legs, record.Leg{Wallet: uint64(number("wallet")), Change: number("change")})
	}
	e.End = c.cluster.Now()
	c.cluster.Add(e)
	return err
}
