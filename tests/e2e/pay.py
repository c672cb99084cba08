"""pay.py DATABASE PASSWORD ADDRESS...

Makes payments with redis-py's transaction(), set up by the code in docs/tenants.md, until it is
killed. It prints the number of each that is confirmed, and never repeats one that got an error.
"""

import itertools
import os
import re
import sys
import threading
import time
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from redis.sentinel import Sentinel

name, password, *addresses = sys.argv[1:]
manual = (Path(__file__).parents[2] / "docs/tenants.md").read_text()
recipe = "".join(re.findall(r"```python\n(.*?)```", manual, re.S))
scope = dict(NoBackoff=NoBackoff, Retry=Retry, Sentinel=Sentinel,
             hosts=[(host, int(port)) for host, port in (a.split(":") for a in addresses)])
exec(recipe.replace('"acme"', repr(name)).replace('"secret"', repr(password)), scope)
numbers = itertools.count()


def keep_paying(account, thinking_s):
    def pay(pipe):
        balance = int(pipe.get(account) or 0)
        time.sleep(thinking_s)
        pipe.multi()
        pipe.set(account, balance + 1).rpush(f"{account}:payments", number)

    for number in numbers:
        try:
            scope["acme"].transaction(pay, account)
            os.write(1, b"%d\n" % number)
        except redis.RedisError:
            time.sleep(0.05)


for arguments in [(f"account{n}", 0) for n in range(16)] + [("account0", 2), ("account1", 3)]:
    threading.Thread(target=keep_paying, args=arguments).start()
