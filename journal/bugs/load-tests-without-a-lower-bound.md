# Load tests passed for a cascade that refused almost everything

**Found by** a model's audit of the tests.

| Test | Weakness | Now |
|---|---|---|
| Scenarios with `expects_saved_percent_miss` | One saved tip passed, and `overload.toml` could never meet its throughput. | They must save and deliver 90% of the load that is within the rate. |
| `worst_cases` | One saved tip passed. | The same bound |
| `saturated_processors_make_no_saved_tip_late` | Any lower limit passed. | It must save 90% of the lowest limit, at the earlier rate of 1,515. |
| The false bandwidth's "90%" | Its capacity assumed cover every 1.5 s. | It uses the real interval, and the five lanes that carry the load. Without the latter, the cascade reached 87.5%. |
| The refusal while mixing is behind | Only the window's rule was tested. | `gateway_refuses_while_its_groups_mixing_is_behind_although_no_batch_is_late` |
