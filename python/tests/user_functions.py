"""Functions as users put them in a FunctionTransformer. Each takes a frame with amount, premium, age and rate, or an array of those."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd

COLUMNS = ["amount", "premium", "age", "rate"]


def _ratio(x: Any) -> Any:
    return x.amount / x.premium


def in_steps(x: pd.DataFrame) -> pd.DataFrame:
    x = x.copy()
    x.loc[x.amount > 2000, "amount"] = 2000
    x["premium"] /= 12
    x["young"] = (x["age"] < 30).astype(int)
    x.fillna({"amount": 0}, inplace=True)
    del x["rate"]
    return x


def in_a_loop(x: Any) -> pd.DataFrame:
    import pandas

    x = x.copy() if isinstance(x, pandas.DataFrame) else pandas.DataFrame(x, columns=COLUMNS)
    for name in list(x.columns):
        x[f"{name}_is_missing"] = pandas.isna(x[name]).astype(float)
    return x.fillna(-1)


def in_place(x: Any) -> Any:
    x = np.array(x, dtype=float)
    x[np.isnan(x)] = 7
    x[x[:, 2] > 65, 0] = 0
    column = x[:, 1]
    column *= 2
    return x


def divided_where(x: Any) -> Any:
    x = np.asarray(x, float)
    return np.c_[x[:, 2], np.divide(x[:, 0], x[:, 1], out=np.zeros_like(x[:, 0]), where=x[:, 1] != 0)]


#: prepare must take these. The first take only frames.
OF_FRAMES: dict[str, Callable[[Any], Any]] = {
    "ratio": lambda x: x.assign(ratio=_ratio(x)),
    "safe_ratio": lambda x: x[["age"]].assign(ratio=np.where(x.premium == 0, 0, x.amount / x.premium)),
    "finite_ratio": lambda x: x.assign(ratio=_ratio)[["age", "ratio"]].replace([np.inf, -np.inf], 0),
    "ratio_or_gap": lambda x: pd.DataFrame({"age": x["age"], "ratio": x.amount / x.premium.replace(0, np.nan)}).fillna(0),
    "sentinel": lambda x: x.replace(-999, np.nan),
    "swapped": lambda x: x.replace({"age": {18: 19, 19: 18}, "rate": {0.3: 0}}),
    "filled": lambda x: x.fillna(400),
    "filled_by_column": lambda x: x.assign(amount=x.amount.fillna(x.premium)),
    "clipped": lambda x: x.clip(lower=0, upper=1500),
    "clipped_by_column": lambda x: x.assign(amount=x.amount.clip(upper=2 * x.premium)),
    "masked": lambda x: x.mask(x < 0).assign(age=x.age.where(x.age <= 70, 70)),
    "flags": lambda x: pd.concat([x, (x.age >= 65).rename("old"), (x.amount > x.premium).rename("over"), x.amount.isna().rename("gap")], axis=1).astype(float),
    "logic": lambda x: x.assign(odd=((x.age > 60) & ~x.rate.between(0.1, 0.3) | x.age.isin([21, 40])).astype(int)),
    "bands": lambda x: x.assign(age=np.select([x.age < 25, x.age < 60], [0, 1], 2)),
    "rounded": lambda x: x.assign(amount=x.amount.round(-2), premium=np.floor(x.premium / 50), age=x.age // 10, digit=x.age % 10),
    "mapped": lambda x: x.assign(rate=x.rate.map({0.0: 5, 0.1: 3, 0.2: 1}).fillna(0)),
    "totals": lambda x: x.assign(total=x[["amount", "premium"]].sum(axis=1), most=x[["amount", "premium"]].max(axis=1), gaps=x.isna().sum(axis=1)),
    "by_rows": lambda x: x.assign(product=x.apply(lambda row: row["age"] * row["rate"], axis=1)),
    "by_names_in_rows": lambda x: x.assign(product=x.apply(lambda row: row.age * row.rate, axis=1)),
    "by_type": lambda x: x[[name for name in x if x[name].dtype.kind in "fi"]],
    "shares": lambda x: x[["amount", "premium"]].div(x.age, axis=0),
    "near_forty": lambda x: x.assign(age=(x.age - 40).abs().clip(upper=3)),
    "in_steps": in_steps,
    "evaluated": lambda x: x.eval("margin = (amount - premium) * 0.5").sort_index(axis=1),
    "running": lambda x: x[["amount", "premium"]].cumsum(axis=1).assign(left=x.age.rsub(100), inverse=np.reciprocal(x.premium + 1)),
    "differences": lambda x: np.append(x.to_numpy(float), np.diff(x[["amount", "premium"]].values, axis=1), axis=1),
}
OF_EITHER: dict[str, Callable[[Any], Any]] = {
    "log1p": np.log1p,
    "abs": np.abs,
    "log_of_positive": lambda x: np.log(np.maximum(x, 0.5)),
    "log_or_zero": lambda x: np.nan_to_num(np.log(np.abs(x - 30)), posinf=0, neginf=-9),
    "signed_root": lambda x: np.sign(x) * np.sqrt(np.abs(x)),
    "no_gaps": np.nan_to_num,
    "where_positive": lambda x: np.where(x > 0, x, 0),
    "np_clip": lambda x: np.clip(x, -0.2, 900),
    "singles": lambda x: x.astype(np.float32),
    "stacked": lambda x: np.column_stack([np.asarray(x), np.asarray(x)[:, 0] - np.asarray(x)[:, 1]]),
    "averaged": lambda x: np.average(np.hsplit(np.asarray(x), 2)[0], axis=1)[:, None],
    "along_rows": lambda x: np.apply_along_axis(lambda row: row * 2, 1, x),
    "in_a_loop": in_a_loop,
    "in_place": in_place,
    "divided_where": divided_where,
}


def hiding_a_branch(x: pd.DataFrame) -> pd.DataFrame:
    try:
        return x.assign(amount=[0.0 if amount > 1e5 else amount for amount in x.amount])
    except Exception:  # noqa: BLE001
        return x


#: prepare can't follow these, and the samples wouldn't show that.
UNKNOWN: dict[str, Callable[[Any], Any]] = {
    "sine": np.sin,
    "python_branch": lambda x: x.assign(age=x.age.apply(lambda age: 0 if age > 110 else age)),
    "hiding_a_branch": hiding_a_branch,
    "forward_filled": lambda x: x.ffill(axis=1),
    "mean_filled": lambda x: x.fillna(x.mean()),
    "cut": lambda x: x.assign(age=pd.cut(x.age, [-1e9, 110, 1e9], labels=False) + x.age),
    "dropping": lambda x: x.assign(age=x.age[x.age < 110]),
    "combined_first": lambda x: x.assign(amount=x.amount.combine_first(x.premium)),
    "interpolated": lambda x: x.assign(amount=np.interp(x.amount, [0, 1e6], [0, 1e6])),
}
