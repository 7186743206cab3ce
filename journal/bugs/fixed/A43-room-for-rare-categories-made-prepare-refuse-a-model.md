# A43: the room for rare categories made `prepare` refuse a model

**How it showed.** An independent review prepared 300 random networks before and after A2's fix. Two were refused only afterwards, one of them for a mask that it did not have.

**Cause.** The wider ranges took a softmax's scores past a limit. That refusal ended `prepare`, though the samples' own ranges would have done.

**Fix.** `prepare` passes over a range that it can't quantize. If the importer refuses the file, it writes the one with the samples' ranges. The report then says that rare categories may saturate.

**Test.** `test_a_model_is_taken_though_its_rare_categories_cannot_be_quantized` and `test_a_file_with_less_room_is_tried_if_sliceproof_refuses_one`.

**Cost.** A file that is refused for another reason is written twice before that is said.
