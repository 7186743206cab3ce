# A core that knows no HTTP

## The problem

Jobs and gRPC are two more ways to submit. But submitting and awaiting were written in the handlers of `PUT` and `infer`, on net/http's
types. A third handler would have had to repeat the lease, the charges and the order of the refusals, and nothing would have said that it missed one.
A refusal was an HTTP status, so even `intake` imported net/http. And `infer` encoded its JSON again as a request file, in order to parse it again.

## The choice

| Package | Has |
|---|---|
| `problem` | A refusal's kind, code and time to retry. `call` has each kind's HTTP status |
| `caller` | One call's tenant, lease, charges and turn to parse. The lease is on unless a route turns it off; it used to be the reverse |
| `core` | `Submit` and `Await` for a lone request, `SubmitRows` and `AwaitRows` for a table. No handler may import `intake` |

Submitting and awaiting are two calls, because a job's caller leaves in between. A job will be a third pair, with a body that is read in pieces.

**The core takes a function that parses, and not a parsed request.** That was not the first plan. But parsing is the dear step: a body can become 16 times its size.
A handler that parsed first would have spent that before any quota was asked. A test submits through a handler that checks nothing, and is refused by the
token, the lease, the budget, the forecast and the rate.

The structure test looks at direct imports only. `intake` asks other nodes for the time and a tenant's rate, and those calls use net/http.

**One parse.** `receipt.RequestFields` is a request whose JSON has been split, and both APIs read that. The old and the new parser were given 400,000 generated bodies,
flat, nested, binary and damaged, of which 48,535 were valid. They gave the same request, or the same error text, for every one.

## What it costs

Core-milliseconds a call, with 1,000 inputs a row. One process held the client, the gateway and one store, on three cores of a crowded machine.
Every ID was new. An `infer` call includes storing its batch and answering, but no proof. The two builds ran in turn, three times each.

| Call | Before | After |
|---|---|---|
| `PUT` | 3.9, 5.0, 4.6 | 4.4, 4.5, 4.5 |
| `infer`, 1 row | 15.1, 18.4, 16.8 | 15.5, 17.5, 17.6 |
| `infer`, 1,000 rows, flat JSON | 561, 648, 716 | 444, 524, 557 |
| the same, nested | 576, 679, 742 | 671, 647, 773 |
| the same, binary | 388, 389, 489 | 384, 432, 510 |

Only the flat table moved by more than the noise: a fifth less in each pair. Its numbers are now lifted out before package json sees them. Nested data still goes through package json.

## Wrong guesses

- **That it would remove code.** The handlers and `call` lost 385 lines, and the whole grew by about 250. Most of that is the new files' imports, comments and types. The saving that was
  expected lies in `intake/rows.go`, and can't be had while `infer`'s rows are named `ID.0` and `ID.1` among the tenant's own IDs. Those names are a promise of 0.1.0.
- **That one parse must take less memory than two.** A body with one flat tensor, one nested and an error at its end allocated 19 times its size, where 16 are charged.
  `Lift` made room for a nested array's numbers before it saw that it was nested. It now looks first.

## What is still in the handlers

`requests` cuts receipts from batches, and runs the wait of `POST /v1/receipts`, with `results` directly. A job's results will want that, and should move it into the core.
Reading a body, and charging for it beforehand, is each protocol's own. So is telling a token that is unknown from one that may be new.
