# Valid names and comments were refused

**Found by** an independent tester of the API (a model).

**How it showed.** A comment of 260 Cyrillic letters got 400. `rasctl table entry` split a name at its comma, and `évora` did not match `Évora`.

**Cause.** Lengths and letter case were handled in bytes, and every comma was a separator.

**Fix.** Lengths count characters, and names are compared in Unicode lower case. An argument that is a name is not split.

**Cost.** Two names that differ only in the case of a non-ASCII letter are now one name, as with ASCII.

**Tests.** `FoldName.IgnoresTheCaseOfLettersInAnyScript`, `test_unchanged_settings_are_committed_with_a_comment_of_500_characters` and
`test_what_if_accepts_a_name_with_a_comma`.
