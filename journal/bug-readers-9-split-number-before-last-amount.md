# readers-9: A thousands separator is misread if `amount` is the last column

Status: fixed

**Found by** the tester `readers`, a model. **Promise:** I8.

**How it showed.** A sweep with the `keep` 50,500 was applied with `keep` 50 and `max_amount` 500.

**Cause.** The reader dropped empty surplus fields after a required last column, because a required field was never empty. Since 0.5.0, `amount` can be.

**Fix.** That exemption does not apply to a row whose kind may lack an amount. Its surplus fields must be the file's convention, as after any optional column.

**Rejected.** Exempting every row whose last required field has a value. A refund of the remainder with the `code` 1,500 then has the `code` 1 and the `amount` 500.

**Test.** `split_number_before_an_optional_last_amount_is_an_error`.
