"""Whether `neap usage` counted each request at most once, and all of them while nothing failed."""
from .hearing import Hearing


def bills(hearing: Hearing) -> None:
    for bill in hearing.events["bill"]:
        hearing.checked("M7", "bills")
        if bill["requests"] > bill["sent_after"]:
            hearing.broken("M7", f"at {hearing.at(bill['t'])} the bill has {bill['requests']} "
                           f"requests, and {bill['sent_after']} had been sent")
    calm = [bill for bill in hearing.events["bill"] if bill["calm"]]
    for first, last in zip(calm, calm[1:]):
        least = last["answered_before"] - first["sent_after"]
        hearing.checked("M7", f"calm, after which {last['requests']} of {last['sent_after']} "
                        "requests were billed")
        if (added := last["requests"] - first["requests"]) < least:
            hearing.broken("M7", f"with no fault, {least} requests added {added} to the bill")
