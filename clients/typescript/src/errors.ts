/** A request fails with exactly one of its subclasses. Only {@link Unknown} may have had an effect. */
export class MeridianError extends Error {
  override name = this.constructor.name;
}

/** A write's final outcome: no money moved. To try again, use a new id. */
export class Declined extends MeridianError {
  constructor(
    /** The wallet that the reason is about, or else the owner. */
    readonly wallet: bigint,
    readonly timestamp: bigint,
    /** As in the guide to payments, such as `funds` or `frozen`. */
    readonly reason: string,
  ) {
    super(`declined on wallet ${wallet}, for the reason: ${reason}`);
  }
}

/** The owner and id already have an outcome, for other content. */
export class Conflict extends MeridianError {
  constructor() {
    super("this owner and id already have an outcome, for another transfer");
  }
}

/** The request will fail again as it is. */
export class Invalid extends MeridianError {
  constructor(
    /** As in the API guide, such as `UNKNOWN_WALLET`. */
    readonly kind: string,
    message: string,
    /** The one at fault, for the kinds that name one. */
    readonly wallet = 0n,
    /** Likewise. After `HISTORY_LOST`, read the feed again from there. */
    readonly timestamp = 0n,
  ) {
    super(message);
  }
}

/** The token is missing, wrong or too weak. */
export class Denied extends MeridianError {}

/** No try had an effect. The request may succeed later. */
export class Refused extends MeridianError {}

/** Some try may have taken effect, or may yet. Send the same request again. */
export class Unknown extends MeridianError {}

/**
 * This is final: some legs were posted, and the owner's shard has since lost the transfer.
 * A new id would post those legs twice. Tell an operator.
 */
export class HalfApplied extends Unknown {}
