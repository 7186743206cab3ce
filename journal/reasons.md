# Reasons

## The problem

An adverse decision needs reason codes. A score could be proved, and its reasons were the operator's word.

## The options

The first three were tried with 0.2.1, on 300 trees and ten reasons, in jobs of 16,384 made-up claims.

| | Cost over the score's | Its first reason is TreeSHAP's | Verdict |
|---|---|---|---|
| **Each leaf carries each reason's share of its path** | 1.11 | 88% | Chosen. TreeSHAP's first is among its three in 99.8% |
| Score the claim again, with each reason's columns made neutral | 6.9 | 88% | Too dear, and it needs a neutral claim |
| A small network's gradients | 13, estimated | | Not built: networks are refused |
| TreeSHAP | | | Not tried. It visits every leaf of every tree, where a proof visits one |

## The design

- **Shares are more targets of the same trees.** The importer and the proof know nothing of reasons.
- **Shares are rounded to the unit of the greatest sum.** The importer proves a sum in as many parts as keep each leaf within 2^-24 of its own size, and all sums get as many. A share that is 0 in most leaves has no slack, so its tiniest term would set that number. With the rounding, ten reasons and the score take two parts each, as the score alone does. Against XGBoost's `approx_contribs` the shares are within 1.6 × 10^-6 for 300 trees, and 5.9 × 10^-6 for 1,000.
- **The graph notes which reasons' columns each tensor is made of.** So an encoder's features count for their column, whatever steps lie between. A ratio or one of CatBoost's combinations counts equally for each of its reasons. A step that the exporter writes, such as PCA, would count equally for all, which says nothing. So it is refused.
- **The names are a field of the card.** As metadata beside it, they could be swapped with no change of the commitment. `audit` holds a folder's top reasons to its outputs, since people read the names.
- **A column that no reason names is in no share.** One more share for the rest would change the output's width unasked, and a refusal would make users name columns that may not be cited. The report lists them.
- **Of several classes, the most probable one's shares are given.** The output then has one shape, and no client has to choose. The card picks them, so the receipt's codes show every class's.

## Linear models

These are the cost model's core-seconds for a logistic regression of 16 imputed and scaled columns, with ten reasons.

| | Ops | 1 row | 256 rows | 16,384 rows |
|---|---|---|---|---|
| The score alone | 172 | 0.38 | 0.45 | 3.35 |
| A product for each reason, beside the score's | | 0.93 | 1.03 | 6.20 |
| A product for each reason, and the score as their sum | 1,272 | 0.91 | 0.97 | 4.18 |
| The same, with the scaling done once | 707 | 0.68 | 0.76 | 4.52 |
| **One product, with a column for each reason** | 224 | 0.43 | 0.50 | 5.19 |

The wrong guess was that the number of terms matters most. The third row has the fewest, and on a cluster its nodes took 1.7 times the score's time, since real batches are smaller and each op has a fixed cost.

## On a cluster

Jobs of 16,000 made-up claims went alternately to the score alone and to the score with ten reasons, in one slice. The cluster's ten nodes had two threads of a very busy AMD EPYC. The figures are processor seconds of all nodes, for each job.

| | The score alone | With ten reasons | Ratio of the sums | With the client's time |
|---|---|---|---|---|
| XGBoost, 300 trees | 18.0, 14.7, 11.5, 11.2 | 17.4, 17.9, 12.6, 15.8 | 1.15 | 1.17 |
| The same, half an hour later | 16.2, 11.6, 19.0, 16.7, 11.6, 13.8 | 14.7, 19.7, 21.1, 17.7, 14.5, 15.6 | 1.16 | 1.18 |
| XGBoost, 1,000 trees | 31.3, 25.9, 27.3, 25.2 | 27.6, 35.0, 29.2, 29.7 | 1.11 | 1.12 |
| The logistic regression | 11.4, 11.4, 9.9, 8.7 | 13.2, 12.5, 11.7, 11.5 | 1.18 | 1.17 |

Single pairs range from 0.88 to 1.69, so a quiet machine should repeat this. By the cost model, a lone request costs 1.06 times the score for 300 trees, and 1.3 times for 1,000, whose table of leaves is eleven times as wide.
