# Tables: columns by name, and no guess that could change a score

## The problem

Release 0.1.0 gave a wide input its columns by position. A linear model that was prepared from `amount, age, days` scored a table of `days,age,amount` as −3.99 in place of 3.99,
with no warning. With one column missing, pandas' unnamed index became the first feature. Earlier fixes had each added a guard against one spelling of the mistake (`x_1` before `x_0`, a column
named for another input, a column named `ID`), and none could see this one, because nothing knew the names. Of 106 variants of two tables, 17 ordinary ones were refused with a message that hid the cause, and 6 were misread.

## Where the names live

| Option | Why not, or why |
|---|---|
| In the client's configuration | Every tenant must get it right again, and nothing ties it to a version |
| In the ONNX file only, with `--columns` rewriting the file | The stored file would not be the approved one, and rewriting takes a second copy of up to a gigabyte |
| In the card and in the graph's digest | A prover that imports the file would need the option too, and stored cards of format 1 would no longer match |
| **In the card only** | The commitment covers them, so a gateway can't swap them. Whoever recomputes it gives the same option, which the card shows |

Each name costs its length and three bytes in every receipt that carries the card. The files that skl2onnx, XGBoost, LightGBM, CatBoost, PyTorch and Keras wrote for our tests have no feature names in their
metadata, so there was no convention to read. skl2onnx makes an input of each column of a frame, and those were always matched by name.

One rule replaced three guards: with no names, only the user can vouch for the order. The guard that stays is the one against a file with no header, since that loses a claim.

**Names made a new way to be wrong.** Two pinned versions can have the same shapes and another order. They were already compared, but a version that was not yet published was passed over,
and a resumed job compared none. Either could then have scored a table that was read for the other. A table now goes only to the versions whose cards were seen to agree.
The price is a 412 and a second run, if a version is both published and activated in the middle of a run.

## Reading what people save

The separator is not sniffed from counts. The header is the first line that has the model's names under one of four separators, so titles need no rule of their own, and a wrong choice can't match.
The encoding is one call of `golang.org/x/text`: a byte order mark, or else UTF-8. Windows-1252 is not guessed, since Windows-1250 has the same bytes for other letters.

| Doubt | Tried or considered | Chosen |
|---|---|---|
| `1,234` | The separator implies the mark. But semicolons come with points in Switzerland, and `1.234` is then a thousand in Germany | Some other number in the file must show the mark, or `--decimal` must. Every command reads the whole table first, so this takes no second pass |
| A row of totals | Comparing the last row with the sums. That refuses the honest column 1, 2, 3 | A label such as `Total`. It is refused, not skipped. One with no label is [found by its sums](fresh-models.md) |
| A row of empty cells | Skipping it. But pandas writes a claim whose values are all missing so, and every later result would then belong to another row | Skipped if there are IDs, or if it ends the file and the model could not score it |
| Spaces around a string | Trimming them. But the ONNX file says that they count, and a category may have them | Kept, and listed as unknown with the near match |
| A missing string | Always the empty string. That was my first guess, and it is wrong: skl2onnx exports an encoder's category for NaN as `nan` | `nan` if the model knows that and not the empty string. A category `None` may be a real one, so it is not guessed |

Turning lone carriage returns into line feeds first counted quotes. A title with `5"` in it then changed a string further down, so a quote now opens only at a cell's start.

`model run` of 400,000 rows took 3.4 core-seconds against 9.5 in release 0.1.0 (one run each), since rows no longer pass through JSON.

Of 69 and 44 variants of two tables, and 48 of a file of requests, none crashed, and none gave another score without a warning. Numbers with units, brackets or separators of thousands are refused with their line and column.

## Unknown fields of a request

`parameters.sallt` and `commitment` were ignored, and `infer` ignored `commitments` too, so a request was scored with no salt or pin. One list of fields now serves `PUT`, `infer` and request files.
It has what tritonclient, KServe's client and MLServer's codecs send by themselves. A field that asks for something that we don't do, such as a timeout, is taken only with the value that asks for nothing.

Verifiers keep the old rule, and pass over unknown fields. A request file that 0.1.0 scored must stay checkable, and there a misspelt salt is caught anyway, by the input commitment.
