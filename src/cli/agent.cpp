// ferry agent: the daemon of one node.
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "agent/address_reserve.h"
#include "agent/boot.h"
#include "agent/contact.h"
#include "agent/daemon/daemon.h"
#include "agent/drained_boot.h"
#include "agent/hold_point.h"
#include "agent/home/hidden_files.h"
#include "agent/hosting/leftovers.h"
#include "agent/hosting/scratch_directories.h"
#include "agent/kept_release.h"
#include "agent/local_scope.h"
#include "agent/outside_helper.h"
#include "agent/root_key.h"
#include "base/installation.h"
#include "base/restart.h"
#include "base/timeouts/job.h"
#include "cli/job_signals.h"
#include "cli/launch/key_request.h"
#include "cli/launch/launchers.h"
#include "cli/launch/shell_words.h"
#include "cli/logging/logging.h"
#include "cli/subcommands.h"
#include "scheduler/allocation.h"
#include "scheduler/members.h"
#include "scheduler/munge.h"
#include "scheduler/step_signals.h"

namespace ferry::cli {
namespace {

// A move takes several threads for each rank. Each would reserve a stack of `ulimit -s`, and most
// an arena of 64 MiB. Shared arenas are slower, so an agent without `ulimit -v` keeps its own.
Result<> fit_threads_into_address_limit() {
  constexpr int arenas_max = 2;
  constexpr std::size_t stack_bytes = 2 * mebibyte;  // as under `ulimit -s unlimited`
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0) return fail_errno("cannot read `ulimit -v`");
  if (limit.rlim_cur == RLIM_INFINITY) return {};
  mallopt(M_ARENA_MAX, arenas_max);
  pthread_attr_t attributes{};
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  errno = pthread_setattr_default_np(&attributes);
  return errno == 0 ? Result<>() : fail_errno("cannot set the size of the threads' stacks");
}

struct AgentArguments {
  std::string listen = fmt::format("0.0.0.0:{}", default_agent_port);
  std::string key_file;
  std::string name;
  std::string log_directory;
  bool one_job = false;
  bool asks_key = false;
  bool background = false;
  std::string release;
  std::string rejoin;
  std::string permit_digest;
  std::string unless_boot;
  bool was_open = false;
  std::string munged_secret;
  std::string munge_socket;
  std::string command;
  std::string prefix;
  std::string outside_socket;
};

// srun gives every agent the same arguments.
std::string node_name(const AgentArguments& options) {
  return options.name.empty() && options.one_job ? scheduler::own_node_name() : options.name;
}

Result<net::Key> read_key(const AgentArguments& options) {
  net::Key secret;
  if (!options.munged_secret.empty())
    secret = FERRY_TRY(scheduler::unmunge(options.munged_secret, options.munge_socket));
  if (options.asks_key) return request_key(node_name(options), secret);
  if (options.key_file != "-") return agent::read_root_key(options.key_file);
  Bytes digits(net::Key().to_hex().size());
  if (!read_exactly(STDIN_FILENO, digits)) {
    return fail("expected a key of {} hex digits on standard input", digits.size());
  }
  return net::Key::from_hex(as_text(digits));
}

Result<net::AgentKey> read_agent_key(const AgentArguments& options) {
  net::AgentKey key{FERRY_TRY(read_key(options))};
  if (options.rejoin.empty()) return key;
  key.permit_digest = options.permit_digest;
  key.only_job = parse_number<JobId>(options.rejoin, 16);
  if (!key.only_job)
    return fail("--rejoin takes a job's id in hex digits, not '{}'", options.rejoin);
  const auto last_boot = parse_number<std::uint64_t>(options.unless_boot, 16);
  if ((last_boot == agent::boot_number() && !options.was_open) ||
      (last_boot && agent::is_boot_drained(*key.only_job)))
    return fail("{}; `ferry undrain` brings it back", agent::refusal_without_reboot);
  return key;
}

// The job knows a node by its port, so two agents of one node never run on one host.
Result<Fd> listen(const AgentArguments& options, const net::Address& address) {
  Result<Fd> socket = net::listen_on(address);
  const auto is_taken = [&] { return !socket && socket.error().error_number == EADDRINUSE; };
  const Instant limit = Clock::now() + timeouts::port_of_killed_agent;
  while (is_taken() && !options.one_job && Clock::now() < limit) {
    std::this_thread::sleep_for(timeouts::rank_end_poll_interval);
    socket = net::listen_on(address);
  }
  if (!is_taken() || options.rejoin.empty()) return socket;
  return fail(
      "the node's port {0} is in use, perhaps by its last agent; `ss -tanp sport = {0}` names the "
      "process to resume or end",
      address.port);
}

// Fails if the process that started this agent has gone, because no job will then come.
Result<> tell_launcher(const AgentArguments& options, std::uint16_t port) {
  const std::string line = fmt::format("{} {} {}\n", agent_announcement, node_name(options), port);
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(line)));
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  dup2(nothing.get(), STDIN_FILENO);
  dup2(nothing.get(), STDOUT_FILENO);
  return {};
}

Result<> announce(const AgentArguments& options, const net::Address& address) {
  if (options.one_job) return tell_launcher(options, address.port);
  say("agent listening on {}", net::to_string(address));
  return {};
}

// `--under` is the last word, and `--background` must then be.
Result<> enter_prefix(const AgentArguments& options) {
  std::vector<std::string> command = FERRY_TRY(split_shell_words(options.prefix));
  const Fd helper = FERRY_TRY(agent::start_outside_helper(agent::home::answer_about_hidden_files));
  const std::vector<std::string> own = own_arguments();
  command.insert(command.end(), {own[0], own[1], fmt::format("--outside={}", helper.get())});
  command.insert(command.end(), own.begin() + 2, own.end() - 1);
  return execute_command(command);
}

Result<int> serve(const AgentArguments& options) {
  const bool is_of_member = scheduler::is_agent_of_member();
  if (is_of_member) {
    agent::HoldPoint::block("member.agent");  // a test's moment for the grace time to begin
    std::ignore = signal(SIGTERM, SIG_IGN);   // see scheduler::agents_in()
  }
  FERRY_TRY(agent::switch_to_release(options.release));
  if (!options.command.empty()) {
    const std::vector<std::string> words = FERRY_TRY(split_shell_words(options.command));
    if (words.empty()) return give_up(exit_bad_usage, Error{"--then needs a command"});
    const net::Key key = FERRY_TRY(read_key(options));
    FERRY_TRY(execute_with_key(words, key));
  }
  if (!options.prefix.empty()) FERRY_TRY(enter_prefix(options));
  if (!options.outside_socket.empty())
    agent::use_outside_helper(parse_number<int>(options.outside_socket).value_or(-1));
  auto address = net::parse_address(options.listen);
  if (!address) return give_up(exit_bad_usage, address.error());
  const Result<LogOptions> log_options = read_log_options(options.log_directory);
  if (!log_options) return give_up(exit_bad_usage, log_options.error());
  const net::AgentKey key = FERRY_TRY(read_agent_key(options));
  agent::remove_orphaned_scratch_directories();
  Fd socket = FERRY_TRY(listen(options, *address));
  address->port = net::local_port(socket.get());
  if (options.background) {
    FERRY_TRY(announce(options, *address));
    if (daemon(1, 0) != 0) return fail_errno("cannot go into the background");
  }
  const std::string name = node_name(options);
  const std::string log_name = name.empty() ? own_host_name() : name;
  Logging logging;
  FERRY_TRY(logging.start(*log_options, log_name));
  if (!log_options->directory.empty())
    agent::keep_on_this_host(fmt::format("{}/{}.log", log_options->directory, log_name));
  if (options.key_file != "-") agent::keep_on_this_host(options.key_file);
  log_info("agent started: ferry {} on host {}, port {}", FERRY_VERSION, own_host_name(),
           address->port);
  raise_descriptor_limit();
  // Once threads share the table of descriptors, the kernel takes tens of milliseconds to grow it,
  // and that would happen in a freeze.
  constexpr int descriptors_of_a_full_node = 4095;
  Fd(fcntl(socket.get(), F_DUPFD_CLOEXEC, descriptors_of_a_full_node)).reset();
  std::ignore = keeper_program();  // before an upgrade can replace it
  // By default malloc raises this threshold by itself, and every thread's arena then keeps a move's
  // buffers.
  mallopt(M_MMAP_THRESHOLD, 256 * kibibyte);
  FERRY_TRY(fit_threads_into_address_limit());

  using Lifetime = agent::Daemon::Lifetime;
  net::Loop loop;
  const agent::AddressReserve reserve(loop);
  std::optional<agent::Daemon> node(std::in_place, loop, std::move(socket), key,
                                    options.one_job ? Lifetime::one_job : Lifetime::standing, name);
  bool has_had_sigterm = false;
  const std::set<pid_t> slurm = scheduler::senders_of_step_signals();
  const AgentSignals signals(loop, options.one_job, [&](int number, pid_t sender) {
    if (slurm.contains(sender) && number == SIGTERM && is_of_member) return;
    if (slurm.contains(sender)) node->take_step_signal(number);
    if (number == SIGINT || number == SIGTERM) node->shut_down(number);
    has_had_sigterm |= number == SIGTERM;
  });
  // Announce only now, because the process that started this agent may signal it as soon as it
  // reads the line.
  if (!options.background) FERRY_TRY(announce(options, *address));
  loop.run();
  node.reset();
  if (!has_had_sigterm) agent::await_leftovers();
  log_info("agent exits");
  return 0;
}

}  // namespace

Action declare_agent(Syntax& syntax) {
  const auto options = std::make_shared<AgentArguments>();
  syntax.option("--listen", "HOST:PORT", options->listen, "Where to listen (default 0.0.0.0:7600)");
  syntax.option(
      "--key", "FILE", options->key_file,
      "The key shared with 'ferry run'; - reads standard input (default $FERRY_HOME/key)");
  // Frees the caller once the agent listens; no gain in speed. Off, since a service manager expects
  // its child to stay. Turn it on from a shell or over ssh. See journal/launch.md.
  syntax.flag("--background", options->background, "Return once it listens, and go on as a daemon");
  // Leaves no agent behind; no gain in speed. Off, since a standing agent serves job after job.
  // Launchers turn it on. See journal/launch.md.
  syntax.flag("--one-job", options->one_job, "For launchers: print the port, serve one job, exit");
  // Keeps the key from crossing a network in the clear; no gain in speed. Off, since somebody must
  // answer. Launchers turn it on. See journal/bugs/root-key-through-srun.md.
  syntax.flag("--ask-key", options->asks_key,
              "For launchers: print a public key, and read the key encrypted to it");
  syntax.option("--munged", "CREDENTIAL", options->munged_secret,
                "With --ask-key: a secret in a MUNGE credential, which signs that exchange");
  syntax.option("--munge-socket", "PATH", options->munge_socket, "With --munged: munged's socket");
  syntax.option("--then", "COMMAND", options->command,
                "For launchers: only run this, with the key on its standard input");
  syntax.option("--under", "COMMAND", options->prefix,
                "For launchers, as the last word: go on under this, and leave a helper outside");
  syntax.option("--outside", "FD", options->outside_socket,
                "For launchers: the socket to that helper");
  syntax.option("--rejoin", "ID", options->rejoin,
                "For 'ferry rejoin': join only this running job, with only that job's key");
  syntax.option("--permit-digest", "HEX", options->permit_digest,
                "With --rejoin: take only an offer whose permit has this digest");
  syntax.option("--unless-boot", "ID", options->unless_boot,
                "For 'ferry watch': fail if the kernel's boot id begins with these hex digits");
  // Lets a spare that was never drained come back without a reboot; no gain in speed. Off, since a
  // drained node must stay away until it has rebooted. `ferry watch` turns it on. See
  // journal/bugs/drain-between-reboot-and-return.md.
  syntax.flag("--was-open", options->was_open,
              "With --unless-boot: fail only in a boot that has had 'ferry drain --here'");
  syntax.option("--release", "NAME", options->release,
                "For launchers: if this is another release, run that one from $FERRY_HOME");
  syntax.option("--name", "NAME", options->name,
                "Serve only as the node of this name; needed behind NAT or a forwarded port");
  syntax.option("--log-dir", "DIR", options->log_directory,
                "Where to write NODE.log (default $FERRY_HOME/logs); FERRY_LOG sets the level");
  return [options] { return serve(*options); };
}

}  // namespace ferry::cli
