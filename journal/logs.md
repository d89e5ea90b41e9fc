# Logs

## The problem

A review found eleven `debug()` calls, none for a phase of a move. They went to standard error, which an agent that
ssh starts does not have. The history shows how moves ended, but not what an agent is waiting for, and it ends with the job.

## The library

spdlog is in Debian and formats with fmt, which ferry already uses. It is compiled in from its headers, in one file, so `ldd` shows
nothing new. `base/log.h` holds only the calls and a pointer to the sink, as the rank's library may link nothing but libc.

ferry uses spdlog's queue, thread, levels and formatter, but not its rotating file. That sink opens by path with `fopen`, so it
follows links, takes the umask, and appends to a file that another user has planted. `LogFile` does that part.

## Where the files go

| Option | Why not |
|---|---|
| syslog or the journal | A user without root often cannot read it, and containers have neither |
| `/tmp` | It is gone with the node, and a drained node is there to be switched off |
| A file for each job or process | Litter without bound. Pruning would make 1,000 agents list one NFS directory |
| `$FERRY_HOME/logs/NODE.log`, appended to by job after job | Chosen. It is bounded without pruning: 8 MiB for each name |

Two agents can have one name at once, as `local0` does in two jobs. Each locks its file, and the second takes the next name.

## A file system that hangs

The default is usually on NFS, so only spdlog's thread touches the file, even to open it, and a full queue drops its oldest line.
Two more things were needed.

- spdlog's pool joins its thread when it is destroyed. It is never destroyed, and an exit waits for 1 s at most.
- A child inherits the log's descriptor, and closing it waits for an NFS or FUSE server. The parent waits for that child in
  `posix_spawn`. So the thread has a descriptor table of its own.

The test stops a FUSE server and drains. It covers `--log-dir`; an agent whose `$FERRY_HOME` hangs still stalls, when it checks its contact file.

## What went wrong

The first version logged phases at the destination too. Its state machine stays in `prepare` until the commit, so a copy of 0.3 s
showed as a slow prepare. The destination now logs its own steps, and only the source names phases.
