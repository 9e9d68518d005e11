package client

// Single calls as JSON, by the rules of docs/http.md.

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

var paths = map[string]string{"OpenWallets": "wallets", "Transfer": "transfers", "Apply": "operations", "Lookup": "wallets",
	"Balances": "balances/read", "Wallets": "wallets/read", "Resolve": "resolve/read"}

var codesOf = map[string][]int{"": {200}, "confirmed": {200}, "declined": {402}, "conflict": {409}, "invalid": {400, 404, 405, 413, 415},
	"denied": {401, 403}, "refused": {429, 503}, "unknown": {504}, "half-applied": {500}}

type object = map[string]any

func (c *Cluster) webClient() *http.Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		return (&tls.Dialer{Config: c.tls.Load()}).DialContext(ctx, network, address)
	}
	return &http.Client{Transport: &http.Transport{DialTLSContext: dial, MaxIdleConnsPerHost: 16, MaxConnsPerHost: 64}}
}

func (c call) overHTTP(path string, request, reply proto.Message) bool {
	method, body := http.MethodPost, []byte(nil)
	if lookup, is := request.(*pb.LookupRequest); is {
		method = http.MethodGet
		path += fmt.Sprintf("/%d/operations/%s?seen=%d&with_remainder=%t", lookup.Owner, Decimal(lookup.Id.High, lookup.Id.Low), lookup.Seen, lookup.WithRemainder)
	} else {
		body, _ = json.Marshal(toJSON(request.ProtoReflect()))
	}
	ask, _ := http.NewRequestWithContext(c.ctx, method, "https://"+c.API+"/v1/"+path, bytes.NewReader(body))
	token, _ := metadata.FromOutgoingContext(c.ctx)
	ask.Header.Set("Authorization", token.Get("authorization")[0])
	ask.Header.Set("Content-Type", "application/json")
	var said object
	answer, err := c.cluster.web.Do(ask)
	if err == nil {
		defer answer.Body.Close()
		err = json.NewDecoder(answer.Body).Decode(&said)
	}
	if err != nil {
		c.e.Result, c.e.Detail = record.Unknown, "no answer"
		return false
	}
	status, _ := said["status"].(string)
	if !slices.Contains(codesOf[status], answer.StatusCode) {
		c.cluster.Broken(c.Name, "HTTP %d came with %v", answer.StatusCode, said)
	}
	failure := new(pb.Failure)
	switch status {
	case "":
	case "confirmed", "declined":
		// An opening has its fields beside the status.
		if _, isOpening := reply.(*pb.OpenWalletsReply); !isOpening || status == "declined" {
			said = object{"outcome": said}
		}
	case "conflict":
		said = object{"conflict": object{}}
	case "denied":
		c.e.Result, c.e.Detail = record.Denied, "denied"
		return false
	default:
		said, reply = object{strings.ReplaceAll(status, "-", "_"): said}, failure
	}
	text, _ := json.Marshal(fromJSON(reply.ProtoReflect().Descriptor(), said))
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, reply); err != nil {
		c.cluster.Broken(c.Name, "%v in %s", err, text)
		reply = failure
	}
	if reply == proto.Message(failure) {
		setFailure(c.e, failure)
	}
	return reply != proto.Message(failure)
}

// Decimal puts a 0 in front, without which 32 digits could be a UUID.
func Decimal(high, low uint64) string {
	whole := new(big.Int).Lsh(new(big.Int).SetUint64(high), 64)
	return "0" + whole.Add(whole, new(big.Int).SetUint64(low)).String()
}

// Halves splits an id that is written as a number, or in base 16.
func Halves(id string, base int) (high, low uint64) {
	whole, _ := new(big.Int).SetString(id, base)
	above, below := new(big.Int).DivMod(whole, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int))
	return above.Uint64(), below.Uint64()
}

// word is an enum's value as JSON has it, such as "not-empty".
func word(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	prefix := strings.TrimSuffix(string(enum.Values().Get(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(string(enum.Values().ByNumber(number).Name()), prefix), "_", "-"))
}

func toJSON(message protoreflect.Message) any {
	switch m := message.Interface().(type) {
	case *pb.TransferId:
		return Decimal(m.High, m.Low)
	case *pb.ReadAt:
		return []string{"strong", fmt.Sprint(m.Nanos), fmt.Sprint("stale:", m.Nanos), "unblocked", "leased"}[m.Kind]
	}
	all := object{}
	for fields, i := message.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		field := fields.Get(i)
		one := func(value protoreflect.Value) any {
			switch field.Kind() {
			case protoreflect.MessageKind:
				return toJSON(value.Message())
			case protoreflect.EnumKind:
				return word(field.Enum(), value.Enum())
			case protoreflect.BoolKind:
				return value.Bool()
			}
			return value.String()
		}
		switch name, value := string(field.Name()), message.Get(field); {
		case !message.Has(field) && name != "change":
		case field.IsMap():
			entries := object{}
			value.Map().Range(func(key protoreflect.MapKey, text protoreflect.Value) bool {
				entries[key.String()] = text.String()
				return true
			})
			all[name] = entries
		case field.IsList():
			var items []any
			for n := range value.List().Len() {
				items = append(items, one(value.List().Get(n)))
			}
			all[name] = items
		default:
			all[name] = one(value)
		}
	}
	return all
}

// fromJSON respells an answer as protobuf's own JSON has it.
func fromJSON(message protoreflect.MessageDescriptor, said any) any {
	if message.Name() == "TransferId" {
		high, low := Halves(said.(string), 10)
		return object{"high": fmt.Sprint(high), "low": fmt.Sprint(low)}
	}
	all := said.(object)
	for name, value := range all {
		field := message.Fields().ByName(protoreflect.Name(name))
		switch {
		case field == nil || field.IsMap():
		case field.Enum() != nil:
			for values, i := field.Enum().Values(), 0; i < values.Len(); i++ {
				if number := values.Get(i).Number(); word(field.Enum(), number) == value {
					all[name] = number
				}
			}
		case field.Message() != nil && field.IsList():
			for i, item := range value.([]any) {
				value.([]any)[i] = fromJSON(field.Message(), item)
			}
		case field.Message() != nil:
			all[name] = fromJSON(field.Message(), value)
		}
	}
	return all
}
