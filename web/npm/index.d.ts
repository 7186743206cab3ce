/** What a receipt must be for. To skip a check, leave its option out: `undefined` is refused. */
export interface Expected {
  /** The model commitment, in lower-case hex. Take it from your own records, never from a receipt or a gateway. */
  model: string;
  tenant?: string;
  /** The request's ID. A job's line has `JOB/ID`. */
  id?: string;
  /** In lower-case hex. */
  inputCommitment?: string;
  /** The contents of the request file, with its salt. */
  request?: string | Uint8Array;
  /** The contents of the inclusion file, which shows that the network's log holds the receipt. It needs `logKey`. */
  inclusion?: string | Uint8Array;
  /** The network's `log_key`. Retired keys may follow, each after a comma. */
  logKey?: string;
  /** The key of a witness that must have cosigned `inclusion`. */
  witness?: string;
  /** The time by which `witness` must have: as in RFC 3339, or the start of a day in UTC. */
  loggedBefore?: string;
}

/** A tensor of the Open Inference Protocol. */
export interface Tensor {
  name: string;
  shape: number[];
  datatype: "FP32" | "FP64" | "INT8" | "UINT8" | "INT32" | "INT64" | "BOOL" | "BYTES";
  /** Flat. `null` is a result that is not a number. */
  data: (number | boolean | string | null)[];
}

/** What a receipt proves. */
export interface Result {
  model_commitment: string;
  tenant: string;
  id: string;
  input_commitment: string;
  outputs: Tensor[];
  /** If the model has reasons: up to three that raise the score most, the greatest first. A name is the publisher's text. */
  top_reasons?: { name: string; share: number }[];
  security_bits: number;
  /** The request's place in its batch, and the batch's size. */
  row: number;
  rows: number;
  /** If the model's requests vary in length: the batch's class. The request is at most so long. */
  length_class?: number;
  /** Values that were outside the model's range. The index -1 stands for one inside the model. */
  saturated?: { input: string; index: number; column?: string; unknown?: boolean; near?: string }[];
  /** Where the log has the receipt, if `inclusion` was given. */
  logged?: { checkpoint: { origin: string; size: number; root: string }; segment: number; time: string; retired_key?: boolean };
  /** When `witness` cosigned, if it was given. */
  witnessed_at?: string;
  /** What `sliceproof verify` prints, and its warnings. */
  readonly text: string;
  readonly warnings: string[];
}

/** The receipt does not prove what was expected. */
export class Rejected extends Error {
  private constructor();
  /** "false" means that the proof does not verify. */
  readonly kind: "malformed" | "false" | "other-model" | "other-request" | "not-logged" | "not-witnessed" | "bad-commitment" | "bad-request" | "bad-log-key" | "bad-witness";
}

/**
 * Verifies a receipt, offline. It computes on the calling thread.
 * @throws Rejected if the receipt fails, or differs from anything expected.
 * @throws TypeError if an argument has the wrong form.
 */
export function verify(receipt: Uint8Array, expected: Expected): Promise<Result>;
