#include "cli/rejoin/runs_beside.h"

#include <unistd.h>

#include <filesystem>

#include "agent/home/returns_directory.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/text.h"
#include "image/home/later_stores.h"
#include "image/local/changes.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

constexpr std::string_view no_news = "no news";
constexpr std::string_view some_news = "some news";

Result<std::set<std::string>> stores_on(const std::string& machine,
                                        const std::vector<OwedStore>& away) {
  std::set<std::string> paths;
  for (const OwedStore& owed : away) {
    const protocol::home::StoreTable table = FERRY_TRY(agent::home::read_stores(owed.run));
    for (const protocol::home::StoreEntry& store : table.owed()) {
      if (store.first_node != owed.first_node) continue;
      if (store.holder != machine)
        return fail("job {} has files on {}", owed.run_name, store.holder);
      if (!store.is_whole_copy()) paths.insert(store.path);
    }
  }
  return paths;
}

Result<std::string> ask_about_stores(const scheduler::Member& member,
                                     const std::vector<OwedStore>& away) {
  std::vector<std::string> command = {own_executable(), "keep"};
  for (const std::string& path : FERRY_TRY(stores_on(member.node, away)))
    command.push_back("--compare-store=" + path);
  const protocol::AgentOptions step{.allocation = member.allocation, .step_name = "ferry-compare"};
  return scheduler::ask(scheduler::output_of(
      scheduler::step_command(std::array{member.node}, step, command).arguments));
}

// A comparison would open such a file up, which a rank that runs could notice.
bool may_have_closed_file(const std::string& tree) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(tree, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::file_status status = entry->symlink_status(error);
    const fs::perms needed =
        fs::perms::owner_read | (is_directory(status) ? fs::perms::owner_exec : fs::perms::none);
    if ((status.permissions() & needed) != needed) return true;
  }
  return static_cast<bool>(error);
}

Result<bool> has_news(const std::string& directory) {
  const image::local::StoredRoot stored = FERRY_TRY(image::local::read_stored_root(directory));
  if (may_have_closed_file(stored.tree())) return fail("cannot read all of {}", stored.tree());
  const image::local::Comparison found = FERRY_TRY(image::local::compare_with_origin(stored));
  if (!found.changed_paths().empty()) return true;
  const std::string prefix = agent::home::record_path(
      stored.record.job, agent::home::borrowed_writer, agent::home::news_extension);
  const auto carried = image::home::read_carried_root(prefix, stored.record, true);
  return carried ? image::home::has_later_files(stored.record, found.origin, *carried)
                 : found.origin.size() > 1;
}

}  // namespace

StoreNews find_news_of_stores(const ScriptFiles& script, const std::string& name) {
  const ScriptFiles::Role role = script.role(name);
  if (role.files.state != protocol::borrow::RoleFiles::State::named || role.member == nullptr ||
      role.member->allocation != role.files.holder.allocation)
    return StoreNews::unknown;
  const std::vector<OwedStore> away = script.rules(name).stores_away(true);
  if (away.empty()) return StoreNews::none;
  const Result<std::string> output = ask_about_stores(*role.member, away);
  if (!output) log_warning("borrow: cannot compare stores: {}", output.error().message);
  const std::string text = output.value_or("");
  const auto has_line = [&](auto line) { return std::ranges::count(split(text, "\n"), line) > 0; };
  return has_line(no_news)     ? StoreNews::none
         : has_line(some_news) ? StoreNews::some
                               : StoreNews::unknown;
}

Result<int> print_news_of_stores(const std::vector<std::string>& stores) {
  bool has_any = false;
  for (const std::string& store : stores) has_any = has_any || FERRY_TRY(has_news(store));
  FERRY_TRY(
      write_all(STDOUT_FILENO, as_bytes(fmt::format("\n{}\n", has_any ? some_news : no_news))));
  return 0;
}

}  // namespace ferry::cli
