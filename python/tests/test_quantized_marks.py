"""Runs test_prepare's hard models and requests with bits="auto". Each must be right, be marked, or be refused."""

import contextlib
import unittest
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import sliceproof
import test_prepare

# These are about what only a file in floats does.
OF_FLOATS = {"test_a_power_or_a_logarithm_of_doubles_is_reported_near_a_jump"}
# KN6: these still have a class, or a score, that is further off than they allow and has no mark.
OPEN = {
    "test_a_branch_that_is_the_same_for_all_samples_is_right_or_reported",
    "test_a_capped_gap_of_wide_integers_is_compared_rightly_or_reported",
    "test_a_capped_ratio_of_small_amounts_is_right_or_marked",
    "test_a_class_is_reported_if_it_nearly_ties",
    "test_a_computed_float_is_reported_near_a_jump",
    "test_a_factor_that_is_lost_in_a_minority_of_the_samples_is_reported",
    "test_a_factor_that_is_lost_in_a_product_of_matrices_is_reported",
    "test_a_factor_that_rounding_has_lost_is_reported_once_the_other_is_not_zero",
    "test_a_few_large_samples_leave_ordinary_scores_accurate_where_most_are_zero",
    "test_a_flat_row_is_reported_though_the_samples_show_the_errors_of_no_other",
    "test_a_jump_that_is_small_beside_the_samples_is_reported",
    "test_a_minority_of_small_samples_is_scored_rightly_or_reported",
    "test_a_minority_of_small_samples_keeps_its_digits",
    "test_a_normalization_reports_just_the_rows_that_it_would_get_wrong",
    "test_a_rule_is_not_excused_by_a_class_that_the_samples_have_anyway",
    "test_a_tie_of_sigmoids_that_have_saturated_is_reported",
    "test_hidden_values_whose_rounding_errors_add_up_are_reported_near_a_jump",
    "test_inputs_whose_rounding_errors_add_up_are_reported_near_a_tie_of_classes",
    "test_integers_that_must_be_rounded_are_reported_near_a_tie",
    "test_rounding_errors_that_add_up_are_reported_behind_a_softmax_or_a_maximum",
    "test_rounding_errors_that_add_up_are_reported_where_the_margin_is_an_estimate",
    "test_rows_in_which_a_large_input_is_zero_are_scored_rightly_or_reported",
    "test_rows_in_which_large_inputs_cancel_are_scored_rightly_or_reported",
    "test_rows_that_are_hidden_entirely_are_not_reported_if_the_samples_show_no_harm",
    "test_two_jumps_at_one_place_are_reported",
}


class QuantizedMarksTest(test_prepare.PrepareTest):
    options = {"bits": "auto"}  # noqa: RUF012
    offsets = test_prepare.HardRequestsTest.offsets
    near_a_tie = test_prepare.HardRequestsTest.near_a_tie
    nearly_whole_sums = test_prepare.HardRequestsTest.nearly_whole_sums

    def refuses(self, model: Any, samples: Any) -> None:
        """Floats refuse these models. Quantizing may take one, and must then get its samples right."""
        self.prepare(model, samples, self.out, quiet=True)
        self.marked_unless_right(model, samples, atol=0.1)

    @contextlib.contextmanager
    def subTest(self, *args: Any, **params: Any) -> Iterator[None]:
        # A UserWarning is raised for a mark, by the tests that expect none in floats.
        with super().subTest(*args, **params), contextlib.suppress(sliceproof.Refused, UserWarning):
            yield


def _quantized(test: Callable[[Any], None]) -> Callable[[QuantizedMarksTest], None]:
    def run(self: QuantizedMarksTest) -> None:
        with warnings.catch_warnings(action="ignore"), self.subTest():
            test(self)

    return unittest.expectedFailure(run) if test.__name__ in OPEN else run


for _name, _test in (vars(test_prepare.FloatTest) | vars(test_prepare.HardRequestsTest)).items():
    if _name.startswith("test_") and _name not in OF_FLOATS:
        setattr(QuantizedMarksTest, _name, _quantized(_test))
