# A categorical column of numbers

XGBoost, trained on a frame's `category` column, splits on the column's codes. Its exported file takes plain numbers, and says nothing of that. We took the column's values,
so 284 of 300 scores were wrong, with no mark.

| Option | Result |
|---|---|
| Take the codes | Wrong for scikit-learn's encoders, which take values. A request's frame may also number its categories otherwise than the training's did |
| Take the values where they equal the codes | Wrong in the same way: the training's categories may have been others |
| Refuse every such column | Right, but it stops pipelines with a `OneHotEncoder`, which worked |
| **Take the values only where the card looks that column up in a list of categories** | Chosen. The card already has those lists, to mark unknown categories |

In Python each such value is wrapped in an object that is no number. So it survives rows, lists and structs, and no path can take it for a number unseen.

Parquet's dictionary encoding says nothing, since most columns have it. The Arrow schema's dictionary type and pandas' metadata do. PyArrow reads a categorical column of integers back as a plain one,
and only pandas' metadata then tells, so that is read too. Nothing can tell once the type is gone: after `read_parquet` in pandas, `to_dict`, a CSV file, or DuckDB's export of an enum.
