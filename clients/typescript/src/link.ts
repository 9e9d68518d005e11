// One connection, with as much of gRPC as the API needs: a call sends one message, and gets any number.

import http2 from "node:http2";
import { unescape } from "node:querystring";
import tls from "node:tls";

import { fromBinary } from "@bufbuild/protobuf";

import { Denied } from "./errors.js";
import { FailureSchema } from "./gen/meridian/v1/types_pb.js";
import { broken, late, type Miss, said, unsent } from "./miss.js";

const SERVER_NAME = "api.meridian";
/** A flag, and the length of the message that follows. */
const PREFIX_BYTES = 5;
const MESSAGE_BYTES_MAX = 4 << 20;
const STREAM_WINDOW_BYTES = 1 << 20;
const WINDOW_BYTES = 16 << 20;
const SESSION_MEGABYTES = 1024;
const DENIALS: Readonly<Record<string, Miss["denial"]>> = { "16": "token", "7": "role" };

export interface Credentials {
  ca: string;
  token(): string;
}

export interface Listener {
  /** If this throws, the call ends as broken. */
  message(bytes: Uint8Array): void;
  /** It is called once, never before the call has been returned. Without a miss, the status was OK. */
  end(miss?: Miss): void;
}

export interface Call {
  cancel(): void;
  pause(): void;
  resume(): void;
}

export interface Peer {
  readonly address: string;
  /** Whether to refuse a certificate with these names. */
  distrusts(names: string[]): boolean;
  heard(isSick: boolean): void;
}

export class Link {
  readonly #session: http2.ClientHttp2Session;
  #why = "the connection was lost";
  #calls = 0;
  #isRetired = false;

  constructor(
    private readonly peer: Peer,
    private readonly credentials: Credentials | undefined,
  ) {
    const checkServerIdentity = (_: string, certificate: tls.PeerCertificate): Error | undefined =>
      peer.distrusts(certificate.subjectaltname?.split(", ").map((it) => it.replace(/^DNS:/, "")) ?? [])
        ? new Error("it has a retired node's certificate")
        : tls.checkServerIdentity(SERVER_NAME, certificate);
    this.#session = http2.connect(`${credentials ? "https" : "http"}://${peer.address}`, {
      ca: credentials?.ca,
      servername: SERVER_NAME,
      rejectUnauthorized: true,
      checkServerIdentity,
      maxSessionMemory: SESSION_MEGABYTES,
      settings: { initialWindowSize: STREAM_WINDOW_BYTES },
    });
    this.#session.on("error", (error: Error) => (this.#why = error.message));
    this.#session.on("connect", () => this.isOpen && this.#session.setLocalWindowSize(WINDOW_BYTES));
    // A request keeps the process alive by its timer. An idle client must not.
    this.#session.unref();
  }

  get isOpen(): boolean {
    return !this.#session.closed && !this.#session.destroyed;
  }

  close(): void {
    this.#session.destroy();
  }

  /** It closes once its calls have ended. */
  retire(): void {
    this.#isRetired = true;
    if (this.#calls === 0) this.close();
  }

  /** `timeoutMs` is only told to the node. */
  call(method: string, request: Uint8Array, timeoutMs: number | undefined, listener: Listener): Call {
    const { address } = this.peer;
    let stream: http2.ClientHttp2Stream;
    try {
      stream = this.#session.request(this.#headers(method, timeoutMs));
    } catch (error) {
      queueMicrotask(() => listener.end(unsent(broken(address, String(error)))));
      return { cancel() {}, pause() {}, resume() {} };
    }
    this.#calls++;
    let [status, hasEnded]: [http2.IncomingHttpHeaders, boolean] = [{}, false];
    const end = (miss?: Miss): void => {
      if (hasEnded) return;
      hasEnded = true;
      if (!stream.closed) stream.close(http2.constants.NGHTTP2_CANCEL);
      stream.resume();
      if (--this.#calls === 0 && this.#isRetired) this.close();
      listener.end(miss);
    };
    const messages = new Messages();
    stream.on("response", (headers) => {
      status = headers;
      this.peer.heard("meridian-sick" in headers);
    });
    stream.on("trailers", (trailers: http2.IncomingHttpHeaders) => (status = trailers));
    stream.on("data", (piece: Buffer) => {
      this.peer.heard(false);
      try {
        messages.add(piece, (message) => hasEnded || listener.message(message));
      } catch (error) {
        end(broken(address, `its answer is malformed: ${String(error)}`));
      }
    });
    stream.on("error", (error: Error) => end(broken(address, error.message)));
    // The trailers' event can follow that of the end, and a stream that is destroyed has only the last.
    stream.on("close", () => end(this.#missOf(status)));
    const prefix = Buffer.alloc(PREFIX_BYTES);
    prefix.writeUInt32BE(request.length, 1);
    stream.end(Buffer.concat([prefix, request]));
    return { cancel: () => end(late(address)), pause: () => stream.pause(), resume: () => stream.resume() };
  }

  #headers(method: string, timeoutMs: number | undefined): http2.OutgoingHttpHeaders {
    const headers: http2.OutgoingHttpHeaders = {
      ":method": "POST",
      ":path": `/meridian.v1.Ledger/${method}`,
      "content-type": "application/grpc",
      te: "trailers",
    };
    if (this.credentials) headers.authorization = `Bearer ${this.credentials.token().trim()}`;
    // It may have eight digits.
    if (timeoutMs !== undefined && timeoutMs < 1e8 - 1) {
      headers["grpc-timeout"] = `${Math.max(Math.ceil(timeoutMs), 1)}m`;
    }
    return headers;
  }

  #missOf(status: http2.IncomingHttpHeaders): Miss | undefined {
    const [code, word, { address }] = [status["grpc-status"], status["meridian-failure-bin"], this.peer];
    if (code === "0") return undefined;
    const why = code === undefined ? this.#why : unescape(String(status["grpc-message"] ?? code));
    const denial = DENIALS[String(code)];
    if (denial) return { message: `${address}: ${why}`, noEffect: true, denial, permanent: new Denied(why) };
    if (typeof word !== "string") return broken(address, why);
    try {
      return said(address, fromBinary(FailureSchema, Buffer.from(word, "base64")));
    } catch {
      return broken(address, why);
    }
  }
}

/** Cuts a stream's bytes into its messages. */
class Messages {
  #pieces: Buffer[] = [];
  #bytes = 0;
  #needed = PREFIX_BYTES;

  add(piece: Buffer, each: (message: Uint8Array) => unknown): void {
    this.#pieces.push(piece);
    this.#bytes += piece.length;
    if (this.#bytes < this.#needed) return;
    let rest = this.#pieces.length === 1 ? piece : Buffer.concat(this.#pieces);
    for (;;) {
      this.#needed = PREFIX_BYTES + (rest.length < PREFIX_BYTES ? 0 : rest.readUInt32BE(1));
      if (this.#needed > PREFIX_BYTES + MESSAGE_BYTES_MAX) throw new Error("a message is too long");
      if (rest.length < this.#needed) break;
      each(rest.subarray(PREFIX_BYTES, this.#needed));
      rest = rest.subarray(this.#needed);
    }
    [this.#pieces, this.#bytes] = [rest.length > 0 ? [rest] : [], rest.length];
  }
}
