"""Says what slow requests waited for. It watches from the kernel, so it works on any build.

It needs root, bpftrace and perf. To name callers as well as functions, build with
-fno-omit-frame-pointer. journal/tracing-the-tail.md has what it found.
"""
