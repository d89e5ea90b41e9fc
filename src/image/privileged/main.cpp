// ferry-privileged-keeper: see keeper/privileged_requests.h. Its caller may be hostile.
//
// Whoever arranges the mounts, the host name or the clocks of a set-ID program can become root. So
// a rank has either the host's, or is confined: none of its processes can ever gain a privilege.
#include <fcntl.h>
#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <charconv>
#include <csignal>
#include <exception>
#include <span>

#include "image/files/notes.h"
#include "image/keeper/namespaces.h"
#include "image/keeper/privileged_requests.h"
#include "image/privileged/broker.h"
#include "image/privileged/privilege.h"
#include "image/privileged/site_rules.h"

namespace ferry::image::privileged {
namespace {

struct Rank {
  keeper::Identity identity;
  bool is_confined = false;
  std::array<const char*, 4> keepers_words{"/proc/self/exe"};
};

template <class Number>
Result<Number> number_in(std::string_view word) {
  Number number = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  if (error == std::errc() && end == word.end()) return number;
  return fail("an argument is no number");
}

Result<Rank> read_arguments(std::span<char*> words) {
  if (words.size() != 4 && words.size() != 7) return fail("only ferry runs this program");
  Rank rank{.is_confined = words.size() == 7};
  rank.keepers_words[1] = words[2];
  rank.keepers_words[2] = words[3];
  rank.identity.scratch_path =
      fmt::format("{}/{}", scratch_mount, FERRY_TRY(number_in<std::uint32_t>(words[1])));
  utsname names{};
  if (uname(&names) != 0) return fail_errno("cannot read the host name");
  rank.identity.host_name = rank.is_confined ? words[4] : names.nodename;
  if (rank.is_confined) {
    rank.identity.clocks = {FERRY_TRY(number_in<std::int64_t>(words[5])) * 1ns,
                            FERRY_TRY(number_in<std::int64_t>(words[6])) * 1ns};
  }
  return rank;
}

// The file is root's unless the process may dump core. Its capabilities still keep tracers out.
Result<> confine(const keeper::ClockOffsets& clocks) {
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return fail_errno("cannot confine the rank");
  prctl(PR_SET_DUMPABLE, 1);
  const Result<> set = keeper::set_clock_offsets(clocks);
  prctl(PR_SET_DUMPABLE, 0);
  return set;
}

// No code of the user's runs in namespaces that are only half set up.
[[noreturn]] void become_keeper(const Rank& rank, Pipe ready) {
  ready.write_end.reset();
  // A restore target is a fork of the keeper, and must have no rseq area.
  const std::array<const char*, 2> environment{"GLIBC_TUNABLES=glibc.pthread.rseq=0"};
  if (char byte = 0; read(ready.read_end.get(), &byte, 1) == 1 && set_capabilities(0, 0)) {
    syscall(SYS_execveat, keeper::keeper_program_fd, "", rank.keepers_words.data(),
            environment.data(), AT_EMPTY_PATH);
  }
  _exit(1);
}

// After a failure `ready` stays open. Otherwise the init would end, and this process with it,
// before it has said why.
Result<> become_broker(const Rank& rank, int ready) {
  umask(S_IWGRP | S_IWOTH);
  if (chdir("/") != 0) return fail_errno("cannot enter /");
  const SiteRules rules = FERRY_TRY(read_site_rules());
  FERRY_TRY(keeper::set_up_namespaces(rank.identity));
  FERRY_TRY(keep_site_rules(rules, rank.identity.scratch_path));
  const Fd last_pid = FERRY_TRY(open_file(keeper::last_pid_path, O_RDWR));
  if (!set_capabilities(0, admin)) return fail_errno("cannot drop capabilities");
  const Fd listener = FERRY_TRY(listen_for_requests());
  FERRY_TRY(write_all(ready, as_bytes("!")));
  close(ready);
  // The host and the owner service notice the keeper's end by these.
  for (int number = keeper::host_socket; number <= keeper::keeper_program_fd + 1; ++number)
    close(number);
  serve(listener, last_pid, rank.is_confined);
}

// The init becomes a child of the host, as a keeper's own does.
Result<> run(std::span<char*> words) {
  const Rank rank = FERRY_TRY(read_arguments(words));
  for (int number = 0; number <= keeper::keeper_program_fd + 1; ++number) {
    if (fcntl(number, F_GETFD) < 0) return fail("only ferry runs this program");
  }
  fcntl(keeper::keeper_program_fd, F_SETFD, FD_CLOEXEC);
  if (getuid() != geteuid() || getgid() != getegid())
    return fail("it must not be set-user-ID or set-group-ID; ask root to run: chmod ug-s {}",
                keeper::privileged_keeper_path);
  if (!set_capabilities(admin_and_time, admin_and_time)) {
    return fail(
        "it got no capabilities; start the agent without no_new_privs, and ask root to run: setcap "
        "cap_sys_admin,cap_sys_time=p {}",
        keeper::privileged_keeper_path);
  }
  if (unshare(keeper::rank_namespaces) != 0)
    return fail_errno("cannot make pid, mount and time namespaces");
  if (rank.is_confined) FERRY_TRY(confine(rank.identity.clocks));
  Pipe ready = FERRY_TRY(make_pipe());
  const long init = syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0);
  if (init < 0) return fail_errno("cannot start a namespace's init");
  if (init == 0) become_keeper(rank, std::move(ready));
  const clone_args arguments{.exit_signal = SIGCHLD,
                             .set_tid = reinterpret_cast<std::uintptr_t>(&keeper::broker_pid),
                             .set_tid_size = 1};
  const long broker = syscall(SYS_clone3, &arguments, sizeof arguments);
  if (broker < 0) return fail_errno("cannot start the broker");
  return broker == 0 ? become_broker(rank, ready.write_end.release()) : Result<>();
}

}  // namespace
}  // namespace ferry::image::privileged

int main(int count, char** arguments) {
  using namespace ferry::image;
  // The caller has chosen the descriptors, and some files heed the capabilities of their writer.
  std::set_terminate([] { _exit(1); });
  const ferry::Result<> outcome = privileged::run(std::span(arguments, count));
  if (!privileged::set_capabilities(0, 0)) _exit(1);
  if (outcome) return 0;
  const std::string text = std::string(keeper::privileged_complaint) + outcome.error().message;
  if (send(keeper::host_socket, text.data(), text.size(), MSG_NOSIGNAL) < 0)
    fmt::print(stderr, "{}\n", text);
  return 1;
}
