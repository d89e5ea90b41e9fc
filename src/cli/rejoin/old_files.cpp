// The record is a log, one for each first allocation. Its lines are:
//   stay MACHINE FROM-UNTIL    the script had the machine then, and ranks have left it
//   clear MACHINE              the files of all stays above have been set aside
//   MACHINE                    it is barred
//   left MACHINE ROLE UNTIL    ranks that began there have taken its files along, for that role
#include "cli/rejoin/old_files.h"

#include <fcntl.h>
#include <pwd.h>
#include <unistd.h>
#include <utmpx.h>

#include <cstring>
#include <ranges>

#include "agent/contact.h"
#include "base/codec.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/text.h"
#include "cli/launch/allocation_notes.h"
#include "image/local/guarded.h"
#include "image/local/older_files.h"
#include "image/local/paths.h"
#include "image/local/seal.h"
#include "image/local/store_name.h"
#include "image/local/uncopied_files.h"
#include "scheduler/steps.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

constexpr const char* old_files_note = "old-files";
constexpr const char* same_everywhere_note = "same-everywhere";  // a path on each line

struct OldFiles {
  std::map<std::string, std::vector<std::string>> stays;    // that are not yet cleared, by machine
  std::map<std::string, std::vector<std::string>> cleared;  // likewise, the others
  std::set<std::string> barred;
  std::map<std::pair<std::string, std::string>, std::string> left;  // by machine and role
};

struct OldFilesOrder {
  std::vector<std::string> stays;  // each "FROM-UNTIL", in Unix milliseconds
  // Unless it is empty, the time at which the machine's files left for the role that now gets it.
  std::string left;
  JobId job = 0;  // that brings that role's files
  std::vector<std::string> same_everywhere;
  image::local::Disks callers_disks;
  std::uint64_t aside = 0;             // names the directory for the files of `stays`
  std::vector<std::uint64_t> earlier;  // those of the script's earlier stays, which it replaces
};

OldFiles read_old_files(const std::string& first) {
  OldFiles record;
  const std::string note = read_allocation_note(first, old_files_note);
  for (const std::string_view line : split(note, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() == 1) record.barred.emplace(words[0]);
    if (words.size() == 2) {
      const std::string machine(words[1]);
      std::ranges::move(std::exchange(record.stays[machine], {}),
                        std::back_inserter(record.cleared[machine]));
    }
    if (words.size() == 3) record.stays[std::string(words[1])].emplace_back(words[2]);
    if (words.size() == 4) record.left[{std::string(words[1]), std::string(words[2])}] = words[3];
  }
  return record;
}

void append_old_files(const std::string& first, const std::string& line) {
  if (const Result<> noted = append_allocation_note(first, old_files_note, line); !noted)
    say("cannot record which nodes have old files: {}", noted.error().message);
}

Duration time_in(std::string_view text) {
  return std::chrono::milliseconds(parse_number<std::int64_t>(text).value_or(0));
}

Duration start_of(std::string_view stay) {
  return time_in(stay.substr(0, stay.find('-')));
}

// What a later job has changed is that job's.
bool is_from_stay(const image::local::Status& status, std::string_view stay) {
  const Duration born = status.times.born != 0s ? status.times.born : status.times.changed;
  return status.owner == geteuid() && born >= start_of(stay) &&
         status.times.changed <= time_in(stay.substr(stay.find('-') + 1));
}

// Whether the user has had a login session on this host since that Unix time.
bool has_logged_in(Duration since) {
  const passwd* const account = getpwuid(geteuid());
  std::set<std::string> terminals;
  utmpxname(_PATH_WTMP);
  while (const utmpx* const record = getutxent()) {
    if (!terminals.empty() && std::chrono::seconds(record->ut_tv.tv_sec) >= since) break;
    const std::string terminal(record->ut_line, strnlen(record->ut_line, sizeof record->ut_line));
    if (record->ut_type == BOOT_TIME) terminals.clear();
    if (record->ut_type == DEAD_PROCESS) terminals.erase(terminal);
    if (record->ut_type == USER_PROCESS && account != nullptr &&
        std::strncmp(record->ut_user, account->pw_name, sizeof record->ut_user) == 0)
      terminals.insert(terminal);
  }
  endutxent();
  return !terminals.empty();
}

// The seals go first. Without them, no return takes a missing file for one that was removed.
Result<> set_aside_in(const image::local::WalkRules& rules, const OldFilesOrder& order) {
  namespace local = image::local;
  const std::string& root = rules.root;
  const Fd top = local::open_guarded(root, O_RDONLY | O_DIRECTORY).value_or(Fd());
  if (!top) return errno == ENOTDIR ? Result<>() : fail_errno("cannot open {}", root);
  const auto is_old = [&](const std::optional<local::Status>& status) {
    return status && std::ranges::any_of(order.stays, [&](const auto& stay) {
             return is_from_stay(*status, stay);
           });
  };
  for (const local::MarkId seal : local::seals_in(root)) {
    std::optional<local::Status> status = local::status_at(AT_FDCWD, local::seal_path(root, seal));
    // The drain of a later job renews a seal.
    if (status && status->times.born != 0s) status->times.changed = status->times.born;
    if (is_old(status)) local::remove_seal(root, seal);
  }
  for (const std::uint64_t id : order.earlier)
    FERRY_TRY(local::remove_tree(top.get(), image::last_name_of(local::aside_directory(root, id))));
  const std::string aside = local::aside_directory(root, order.aside);
  const local::Tree tree = FERRY_TRY(local::walk(top.get(), rules));
  local::OlderFiles older{time_in(order.left)};
  std::size_t count = 0;
  for (const local::Directory& directory : tree | std::views::reverse) {
    for (const local::Entry& entry : directory.entries) {
      const std::string path = local::joined(directory.path, entry.name);
      if (!is_old(entry.status)) {
        if (entry.status.owner == geteuid() && entry.status.times.changed <= older.left &&
            !image::is_within_any(local::joined(root, path), order.same_everywhere))
          older.paths.push_back(path);
      } else if (S_ISDIR(entry.status.mode)) {
        local::unlink_guarded(local::joined(root, path),
                              AT_REMOVEDIR);  // unless it has other files
      } else {
        FERRY_TRY(local::move_aside(root, path, aside));
        ++count;
      }
    }
  }
  if (count > 0) say("{} old files are now in {}", count, aside);
  if (!older.paths.empty()) {
    say("older files that the script has changed or removed will go to {}",
        local::aside_directory(root, order.job));
  }
  return local::list_older_files(root, order.job, older);
}

// A job that runs there now may use the files, as when it finds its input staged already.
Result<std::string> run_set_aside(const std::string& first, const scheduler::Member& member,
                                  OldFilesOrder order) {
  // Not a timeout: Slurm's times are in whole seconds.
  FERRY_TRY(scheduler::check_sole_use(first, member.node, unix_time() + 1s));
  std::vector<std::string> command = {own_executable(), "keep"};
  constexpr std::size_t digits_max = 64 * kibibyte;  // of one argument
  order.callers_disks = FERRY_TRY(image::local::describe_disks());
  const std::string digits = fmt::format("{:02x}", fmt::join(encode(order), ""));
  for (std::size_t start = 0; start < digits.size(); start += digits_max)
    command.push_back("--set-aside=" + digits.substr(start, digits_max));
  const protocol::AgentOptions step{.allocation = member.allocation, .step_name = "ferry-clear"};
  return scheduler::ask(scheduler::output_of(
      scheduler::step_command(std::array{member.node}, step, command).arguments));
}

}  // namespace

// Nothing tells the script's files from those of another job that the user has there meanwhile.
void note_stay(const std::string& first, const std::string& allocation,
               const std::string& machine) {
  const Result<Duration> from = scheduler::start_of_sole_stay(first, allocation, machine);
  if (!from) return append_old_files(first, machine);
  append_old_files(first, fmt::format("stay {} {}-{}", machine, *from / 1ms, unix_time() / 1ms));
}

void note_files_taken_along(const protocol::JobSpec& spec, const std::string& machine,
                            const std::string& role) {
  const std::string& first = spec.agents.allocation;
  for (const std::string& path : spec.declared.same_everywhere) {
    if (const Result<> noted = append_allocation_note(first, same_everywhere_note, path); !noted)
      return say("cannot record which files have left {}: {}", machine, noted.error().message);
  }
  append_old_files(first, fmt::format("left {} {} {}", machine, role, unix_time() / 1ms));
}

void note_old_files(const std::string& first, const std::string& machine) {
  if (!read_old_files(first).stays.contains(machine)) append_old_files(first, machine);
}

std::set<std::string> barred_machines(const std::string& first) {
  return read_old_files(first).barred;
}

bool clear_old_files(const std::string& first, const scheduler::Member& member,
                     std::optional<JobId> job) {
  OldFiles record = read_old_files(first);
  OldFilesOrder order{record.stays[member.node], job ? record.left[{member.node, member.role}] : "",
                      job.value_or(0)};
  // The machine may have a list from a loan for its old role, which has ended before the join.
  const bool may_have_list = job && std::ranges::any_of(record.left, [&](const auto& entry) {
                               return entry.first.first == member.node && !entry.second.empty();
                             });
  if (order.stays.empty() && !may_have_list) return true;
  const auto id_of = [&](const std::string& stay) {
    return std::hash<std::string>()(first + stay);
  };
  if (!order.stays.empty()) {
    order.aside = id_of(order.stays.back());
    std::ranges::transform(record.cleared[member.node], std::back_inserter(order.earlier), id_of);
    std::erase(order.earlier, order.aside);
  }
  const std::string declared = read_allocation_note(first, same_everywhere_note);
  for (const std::string_view path : split(declared, "\n"))
    order.same_everywhere.emplace_back(path);
  const Result<std::string> output = run_set_aside(first, member, order);
  if (output) {
    for (const std::string_view line : split(*output, "\n"))
      say("the script has had {} before; {}", member.node, line.substr(line.find(' ') + 1));
    append_old_files(first, "clear " + member.node);
    return true;
  }
  say("the script has had {} before, and does without it, since its old files cannot be set "
      "aside: {}",
      member.node, output.error().message);
  append_old_files(first, member.node);
  if (const Result<> ended =
          scheduler::patiently([&] { return scheduler::end_allocations({member.allocation}); });
      !ended)
    say("cannot give {} back: {}", member.node, ended.error().message);
  return false;
}

Result<> set_old_files_aside(const std::vector<std::string>& pieces) {
  namespace local = image::local;
  Bytes bytes;
  for (const std::string_view digits : pieces) {
    for (std::size_t start = 0; start < digits.size(); start += 2)
      bytes.push_back(
          std::byte(parse_number<std::uint8_t>(digits.substr(start, 2), 16).value_or(0)));
  }
  const auto order = FERRY_TRY(decode<OldFilesOrder>(bytes));
  if (!order.stays.empty() && has_logged_in(start_of(order.stays.front())))
    return fail("some may be those of a login session");
  const local::Scope scope{.temporary_directory = scheduler::variable("TMPDIR"),
                           .home_directory = scheduler::variable("HOME"),
                           .own_paths = {agent::ferry_home()}};
  const auto roots = FERRY_TRY(local::rules_for_all_roots(scope, order.callers_disks));
  for (const local::WalkRules& rules : roots) FERRY_TRY(set_aside_in(rules, order));
  return {};
}

}  // namespace ferry::cli
