"""Only a controller's quorum timeout can be attributed to a starved host."""

import pytest
from host_starvation import DeadlineError
from operator_support import Response


@pytest.mark.parametrize(
    ("status", "text", "expected_type"),
    [
        (503, "controller 0 has not caught up with a majority", DeadlineError),
        (503, "no leader decided the request in time", DeadlineError),
        (503, "version 7 has expired", AssertionError),
        (409, "no leader decided the request in time", AssertionError),
    ],
)
def test_only_a_quorum_timeout_is_a_deadline_error(status, text, expected_type):
    with pytest.raises(AssertionError) as raised:
        Response(status, None, text).check_success()
    assert raised.type is expected_type
