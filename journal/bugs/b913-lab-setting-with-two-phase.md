# B913: `lab run --set parameters.…` failed with two-phase payments

- **Found by** a model that tested the core and had not written it.
- **Symptom.** "map key was not a string".
- **Cause.** A setting was applied by a conversion to TOML, which cannot hold the bank numbers that index `acceptance_rules`.
- **Fix.** The conversion goes through JSON.
- **Test.** `setting_applies_to_parameters_with_acceptance_rules`.
