# A key rotation reverted mappings, and could not be repeated

**Found by** an independent tester of the operator's tools (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| After a rotation and a restart, 6 protected feeders opened. | The documented command copied the whole directory over a mapping that was edited on the node. | It copies only the key files. A model change starts by copying such edits back. |
| An interrupted `keys accept` could be repeated only with `--force`. | The gate waited for nodes whose files were never written. | The repeat of an incomplete step is not gated. |
| A substation loaded a damaged secret, and went silent. | Its files lacked its own public key. | They have it. With older files, a reload refuses a changed secret of an epoch in use. |

**Cost.** A substation's public key file grows by 32 bytes for each substation.

**Tests.** `test_an_interrupted_step_can_be_repeated_and_its_copy_keeps_a_sites_edits` and `Provisioning.SubstationRefusesADamagedSecret`.
