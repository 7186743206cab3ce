# MO12: A column of postcodes took gigabytes

**Who found it.** An independent test of models.

**How it showed.** 8,000 one-hot categories took about 2 GiB in `prepare`, and gave a file of 244 MiB.

**Cause.** The encoder looked up the rows of an identity matrix. `OneHot` did too, and `CumSum` multiplied by a triangle of ones.

**Fix.** Over 256 categories, the index is compared with each place. A running sum of over 1,024 values doubles its terms in each step. The 8,000 now take 91 MiB.

**Test.** `test_a_file_grows_with_its_categories_and_not_their_square`, and the test after it.

**Cost.** A row pays for a comparison of each category.
