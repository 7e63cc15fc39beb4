# KB62: a response header raised `ValueError` in Python

**Found by** a model tester. A validator paid a transfer and answered with `Location: http://xn--a/`, or with a cookie that is not ASCII. The call raised a `ValueError`, which the documents reserve for a transfer that was never sent, and no other validator was asked.

**Cause.** httpx builds a redirect's request even when it does not follow it, and keeps a cookie jar.

**Fix.** The transport drops every response header but `Retry-After` before httpx's client sees it.

**Test.** `test_headers.py`. The tester's script passes. There is no cost.

**Superseded.** The Python client is now a [binding of the Rust client](../python-binding.md), and the code of this fix is gone.
