# DESCRIPTION

*ferry run* usually starts its own agents. Start them by hand where there is
neither ssh nor Slurm, or where a firewall opens only one port. Such an agent
serves one job at a time, for anyone who has its key, as the user that it runs
as. If it restarts during a job, it comes back as an empty spare.

The key file holds any secret of 16 bytes or more, and must be readable by its
owner alone.

# EXAMPLE

```
(umask 077; openssl rand -hex 32 > key)    # and copy it to each node
ferry agent --key key --background         # on each node
ferry run --launcher none --key key --host 'n[1-4]' -n 16 ./model
```
