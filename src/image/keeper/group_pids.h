// One pid namespace for the ranks of a job that one agent hosts under one host name. Its init hands
// the namespace to each keeper, ends what a dead keeper has left, and ends with the last keeper.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <sstream>

#include "base/codec.h"
#include "base/packet.h"
#include "image/keeper/orders.h"
#include "image/keeper/pid_behind.h"
#include "image/keeper/probe_target.h"

namespace ferry::image::keeper {

struct GroupPids {
  Fd line;  // to the init
  bool is_founder = false;
  PidRange range;  // a namespace has one counter
};

[[noreturn]] inline void serve_group(int listener, const PidRange& range) {
  dup2(listener, 0);
  closefrom(3);
  std::ignore = start_probe_target();
  const std::array spaces{open("/proc/self/ns/user", O_RDONLY),
                          open("/proc/self/ns/pid", O_RDONLY)};
  std::vector<pollfd> events{{0, POLLIN}};
  for (bool ends_orphans = false;;) {
    poll(events.data(), events.size(), ends_orphans ? 20 : -1);
    ends_orphans |= std::erase_if(events, [](const pollfd& each) {
                      return each.fd != 0 && each.revents != 0 && close(each.fd) == 0;
                    }) > 0;
    if (events[0].revents != 0) {
      events.push_back({accept(0, nullptr, nullptr), POLLIN});
      std::ignore = send_packet(events.back().fd, encode(range), spaces);
    }
    if (events.size() == 1) _exit(0);
    std::istringstream orphans(read_file("/proc/thread-self/children").value_or(""));
    for (int pid = 0; orphans >> pid;) {
      const Fd orphan(open(fmt::format("/proc/{}", pid).c_str(), O_RDONLY));
      syscall(SYS_pidfd_send_signal, orphan.get(), SIGKILL, nullptr, 0);
    }
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
  }
}

// The caller's next child is in that namespace. `found` makes a new one.
inline Result<GroupPids> enter_group_pids(const Identity& identity, int agent, PidRange range,
                                          const auto& found) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("ferry-pids {} {} {}", agent, identity.job_pids.first, identity.host_name)
      .copy(address.sun_path + 1, sizeof address.sun_path - 1);
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  for (;; usleep(1000)) {
    Fd listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
    GroupPids group{Fd(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0))};
    group.is_founder = bind(listener.get(), name, sizeof address) == 0;
    if (group.is_founder) listen(listener.get(), SOMAXCONN);
    if (connect(group.line.get(), name, sizeof address) != 0) continue;
    if (group.is_founder) {
      FERRY_TRY(found());
      if (fork() == 0) serve_group(listener.get(), range);
    }
    const auto packet = receive_packet(group.line.get());
    if (!packet || !*packet) continue;
    group.range = FERRY_TRY(decode<PidRange>((*packet)->bytes));
    if (group.is_founder) return group;
    setns((*packet)->descriptors.at(0).get(), CLONE_NEWUSER);  // root is there already
    if (setns((*packet)->descriptors.at(1).get(), CLONE_NEWPID) != 0)
      return fail_errno("cannot join the group's pid namespace");
    return group;
  }
}

}  // namespace ferry::image::keeper
