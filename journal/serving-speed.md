# Serving: the bottlenecks in turn

Figures are from otherwise idle 32-vCPU VMs, a fresh one for each comparison. The same code ran up to a
third slower on some than on others, so only large differences count. Profiles are from a busy machine.

