// ferry status: where the job's ranks run, and how its nodes are.
#include <unistd.h>

#include <thread>

#include "base/fd.h"
#include "base/timeouts/commands.h"
#include "cli/status/host_status.h"
#include "cli/status/inquiry.h"
#include "cli/status/site_status.h"
#include "cli/status/status_format.h"
#include "cli/subcommands.h"
#include "cli/watch/view_poll.h"

namespace ferry::cli {
namespace {

constexpr std::string_view clear_screen = "\033[H\033[J";

struct StatusArguments {
  std::string job;
  bool json = false;
  bool watch = false;
  bool here = false;
  bool all = false;
  bool own_jobs = false;
};

std::string format_status(const Contact& contact, const protocol::tree::Overview& overview,
                          const StatusArguments& options) {
  return (options.json ? status_json : status_table)(contact, overview);
}

// A job that is out of reach may come back, so only one that is over ends the watch.
Result<int> watch(Contact& contact, const StatusArguments& options,
                  protocol::tree::Overview overview) {
  const bool redraws = !options.json && isatty(STDOUT_FILENO) == 1;
  for (std::string shown;;) {
    const std::string text = format_status(contact, overview, options);
    if (std::exchange(shown, text) != text) {
      const std::string frame = fmt::format("{}{}", redraws ? clear_screen : "", text);
      FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(frame)));
    }
    std::this_thread::sleep_for(timeouts::status_watch_interval);
    Result<protocol::tree::Overview> next = inquire_and_update(contact);
    const bool has_ended = overview.facts.ending && overview.facts.ending->binding;
    if (!next && (has_ended || has_no_contact_file(contact) || is_over(contact))) return 0;
    if (!next) say("{}", next.error().message);
    if (next) overview = std::move(*next);
  }
}

Result<int> show_status(const StatusArguments& options) {
  if (options.own_jobs) return print_own_jobs(options.job);
  if (options.all && (options.here || options.watch || !options.job.empty()))
    return give_up(exit_bad_usage, {"--all takes no --job, --here or --watch"});
  if (options.all) return show_site_status(options.json);
  if (options.here && (options.watch || !options.job.empty()))
    return give_up(exit_bad_usage, {"--here takes no --job or --watch"});
  if (options.here) return show_host_status(options.json);
  Contact contact = FERRY_TRY(find_job(options.job));
  const protocol::tree::Overview overview = FERRY_TRY(inquire_and_update(contact));
  if (options.watch) return watch(contact, options, overview);
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(format_status(contact, overview, options))));
  return 0;
}

}  // namespace

Action declare_status(Syntax& syntax) {
  const auto options = std::make_shared<StatusArguments>();
  syntax.job_option(options->job);
  // These two change only what is shown; no gain in speed. Off, since most callers want one short
  // summary. Turn on the first in a script, and the second to follow a drain. No journal entry.
  syntax.flag("--json", options->json, "Print every node and rank, for scripts");
  syntax.flag("--watch", options->watch, "Show each change, until the job ends");
  // Needs no key; no gain in speed. Off, since it shows only one node of each job. Turn it on
  // before a host's maintenance. See journal/other-users.md.
  syntax.flag("--here", options->here,
              "Show this host in every job that runs on it; for root, in those of all users");
  // No gain in speed. Off, since it asks every job. Turn it on before work on many nodes. See
  // journal/site-view.md.
  syntax.flag(
      "--all", options->all,
      "List all jobs, and whether their nodes can be drained; for root, those of all users");
  syntax.flag("--own-jobs", options->own_jobs, "For '--all' itself: list one user's jobs");
  return [options] { return show_status(*options); };
}

}  // namespace ferry::cli
