#include "agent/home/store_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "agent/contact.h"
#include "agent/home/launch_note.h"
#include "agent/home/returns_directory.h"
#include "base/catching.h"
#include "base/directories.h"
#include "base/fd.h"
#include "base/json.h"
#include "base/log.h"
#include "base/random.h"
#include "base/text.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/home.h"
#include "image/files/sync.h"
#include "image/local/paths.h"
#include "protocol/ledger/entries.h"

namespace ferry::protocol::home {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RankEpoch, rank, epoch)
}

namespace ferry::agent::home {
namespace {

using protocol::home::store_stage_names;

// A path need not be UTF-8.
Json path_to_json(const std::string& path) {
  const std::vector<std::uint8_t> bytes(path.begin(), path.end());
  return std::ranges::all_of(bytes, isascii) ? Json(path) : Json(bytes);
}

std::string path_from_json(const nlohmann::json& json) {
  if (json.is_string()) return json;
  const std::vector<std::uint8_t> bytes = json;
  return {bytes.begin(), bytes.end()};
}

Json left_to_json(const protocol::home::LeftFiles& left) {
  Json outdated = Json::array();
  for (const auto& [path, changed] : left.outdated)
    outdated.push_back({{"path", path_to_json(path)}, {"change_ns", changed.count()}});
  return {{"root", path_to_json(left.root)},
          {"heir", left.heir},
          {"outdated", outdated},
          {"has_more", left.has_more}};
}

protocol::home::LeftFiles left_from_json(const nlohmann::json& json) {
  if (json.is_null()) return {};
  protocol::home::LeftFiles left{
      path_from_json(json.at("root")), json.at("heir"), {}, json.at("has_more")};
  for (const nlohmann::json& file : json.at("outdated")) {
    left.outdated.push_back(
        {path_from_json(file.at("path")), Duration(file.at("change_ns").get<Duration::rep>())});
  }
  return left;
}

std::string line_of(const StoreEntry& entry) {
  return to_line({{"job", entry.job},
                  {"holder", entry.holder},
                  {"copy", entry.copy},
                  {"path", path_to_json(entry.path)},
                  {"first_node", entry.first_node},
                  {"stage", store_stage_names.at(static_cast<std::size_t>(entry.stage))},
                  {"ranks", nlohmann::json(entry.ranks)},
                  {"disk", entry.disk},
                  {"was_used", entry.was_used},
                  {"arrived_used", entry.arrived_used},
                  {"outdates_nothing", entry.outdates_nothing},
                  {"has_only_version", entry.has_only_version},
                  {"unchanged_root", path_to_json(entry.unchanged_root)},
                  {"outdated_root", path_to_json(entry.outdated_root)},
                  {"outdated_file", path_to_json(entry.outdated_file)},
                  {"outdated_change_ns", entry.outdated_change.count()},
                  {"left", entry.left.root.empty() ? Json() : left_to_json(entry.left)},
                  {"held_nothing", entry.held_nothing},
                  {"has_changes", entry.has_changes}});
}

// Nothing for a line that a loss of power or a full disk has cut short.
std::optional<StoreEntry> parse_line(std::string_view line) try {
  const auto json = nlohmann::json::parse(line);
  const auto* stage = std::ranges::find(store_stage_names, json.at("stage").get<std::string>());
  if (stage == store_stage_names.end()) return std::nullopt;
  return StoreEntry{
      .job = json.at("job"),
      .holder = json.at("holder"),
      .copy = json.at("copy"),
      .path = path_from_json(json.at("path")),
      .first_node = json.at("first_node"),
      .stage = static_cast<StoreStage>(stage - store_stage_names.begin()),
      .ranks = json.at("ranks"),
      .disk = json.at("disk"),
      .was_used = json.at("was_used"),
      .arrived_used = json.at("arrived_used"),
      .outdates_nothing = json.at("outdates_nothing"),
      .has_only_version = json.value("has_only_version", false),
      .unchanged_root = path_from_json(json.value("unchanged_root", nlohmann::json(""))),
      .outdated_root = path_from_json(json.value("outdated_root", nlohmann::json(""))),
      .outdated_file = path_from_json(json.value("outdated_file", nlohmann::json(""))),
      .outdated_change = Duration(json.value("outdated_change_ns", Duration::rep())),
      .left = left_from_json(json.value("left", nlohmann::json())),
      .held_nothing = json.value("held_nothing", false),
      .has_changes = json.value("has_changes", false)};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

// A log keeps this many of its latest entries, whatever they say, and a table about as many.
constexpr std::size_t latest_entries = 64;

// Only then is anything forgotten. Once the job has ended, a command waits for each removal.
bool tells_of_commit(const StoreEntries& entries) {
  return std::ranges::any_of(entries, [](const StoreEntry& entry) {
    return entry.stage == StoreStage::live && !entry.ranks.empty();
  });
}

// Without this writer's word that they are removed, their stores would count as open again.
Result<std::set<std::uint64_t>> find_copies_open_in_other_logs(JobId job, const std::string& own) {
  std::set<std::uint64_t> copies;
  for (const std::string& path : FERRY_TRY(list_files(job, store_log_extension))) {
    if (path == own) continue;
    StoreTable table;
    table.merge(FERRY_TRY(read_store_log(path)));
    for (const StoreEntry& entry : table.open()) copies.insert(entry.copy);
  }
  return copies;
}

// The draft is on the disk before it gets the name.
Result<> replace_log(const std::string& path, const StoreEntries& entries) {
  const std::string draft = fmt::format("{}.{:x}", path, random_number());
  Result<> replaced = append_to_log(draft, entries);
  if (replaced && rename(draft.c_str(), path.c_str()) != 0)
    replaced = fail_errno("cannot replace {}", path);
  if (replaced) return image::sync_files({image::local::directory_of(path)});
  unlink(draft.c_str());
  return replaced;
}

// Returns how many lines are left.
Result<std::size_t> drop_spent_copies(JobId job, const std::string& path) {
  std::set<std::uint64_t> needed = FERRY_TRY(find_copies_open_in_other_logs(job, path));
  StoreEntries lines = FERRY_TRY(read_store_log(path));
  for (const StoreEntry& entry : lines | std::views::reverse | std::views::take(latest_entries))
    needed.insert(entry.copy);
  StoreTable table;
  table.merge(lines);
  table.forget_spent_copies(needed);
  if (std::erase_if(lines, [&](const StoreEntry& entry) { return !table.knows(entry); }) > 0)
    FERRY_TRY(replace_log(path, lines));
  return lines.size();
}

}  // namespace

Result<StoreEntries> read_store_log(const std::string& path) {
  const std::string text = FERRY_TRY(read_own_file(path));
  StoreEntries entries;
  for (const std::string_view line : split(text, "\n")) {
    if (auto entry = parse_line(line)) entries.push_back(std::move(*entry));
  }
  return entries;
}

Result<> append_store_log(JobId job, const std::string& writer, const StoreEntries& entries) {
  return append_to_log(record_path(job, writer, store_log_extension), entries);
}

// The text begins a new line, in case the last one was cut short.
Result<> append_to_log(const std::string& path, const StoreEntries& entries) {
  if (entries.empty()) return {};
  std::string text = "\n";
  for (const StoreEntry& entry : entries) text += line_of(entry);
  const std::string directory = image::local::directory_of(path);
  FERRY_TRY(make_private_directories(directory));
  const Fd file = FERRY_TRY(open_file(path, O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK));
  const bool is_new = lseek(file.get(), 0, SEEK_END) == 0;
  FERRY_TRY(write_all(file.get(), as_bytes(text)));
  if (fdatasync(file.get()) != 0) return fail_errno("cannot write out {}", path);
  return is_new ? image::sync_files({path, directory}) : Result<>();
}

void StoreLog::describe_job(const protocol::JobSpec& spec) {
  const std::scoped_lock lock(mutex_);
  if (!record_) record_ = record_of(spec);
  if (!protocol::ledger::take_later_machines(spec.nodes, record_->nodes)) return;
  if (std::exchange(is_record_written_, false)) start_writing();
}

void StoreLog::note(const StoreEntries& entries) {
  const std::scoped_lock lock(mutex_);
  const StoreEntries news = table_.merge(entries);
  for (const StoreEntry& entry : news)
    backlog_.push_back(entry.is_whole_copy() ? entry : table_.latest(entry));
  if (!news.empty() || has_failed_) start_writing();
  for (const StoreEntry& entry : entries) noted_copies_.insert(entry.copy);
  if (tells_of_commit(news)) forget_if_due();
}

void StoreLog::forget_if_due() {
  if (table_.size() < size_after_forgetting_ + latest_entries) return;
  table_.forget_spent_copies(std::exchange(noted_copies_, {}));
  size_after_forgetting_ = table_.size();
}

// A log that cannot be replaced is only longer.
void StoreLog::compact_if_due() {
  if (lines_ < 2 * std::max(lines_after_compaction_, latest_entries)) return;
  const auto left = drop_spent_copies(job_, record_path(job_, writer_, store_log_extension));
  if (!left) log_warning("files: the log of stores keeps its old lines: {}", left.error().message);
  lines_after_compaction_ = lines_ = left.value_or(lines_);
}

void StoreLog::learn(const StoreEntries& entries) {
  const std::scoped_lock lock(mutex_);
  table_.merge(entries);
}

void StoreLog::flush() {
  std::unique_lock lock(mutex_);
  if (!backlog_.empty()) start_writing();
  while (writing_since_ && Clock::now() < *writing_since_ + timeouts::home_record_write)
    written_.wait_for(lock, *writing_since_ + timeouts::home_record_write - Clock::now());
}

bool StoreLog::is_written() const {
  const std::scoped_lock lock(mutex_);
  return is_record_written_ && backlog_.empty() && !writing_since_;
}

bool StoreLog::needs_record(const StoreTable& table) const {
  return std::ranges::any_of(table.open(), [this](const StoreEntry& entry) {
    return writer_ == command_writer || writer_ == entry.holder;
  });
}

void StoreLog::start_writing() {
  if (writing_since_) return;
  std::ignore = catching([this] {
    start_thread_without_signals(&StoreLog::write_backlog, shared_from_this()).detach();
    writing_since_ = Clock::now();
    return Result<>();
  });
}

// After a failure the entries wait for the next note or flush.
void StoreLog::write_backlog() {
  std::unique_lock lock(mutex_);
  for (Result<> outcome; outcome;) {
    const bool is_needed = needs_record(table_);
    const bool was_written = std::exchange(is_record_written_, is_needed);
    const std::optional<Record> record = is_needed && !was_written ? record_ : std::nullopt;
    if (backlog_.empty() && !record) break;
    const StoreEntries entries = std::exchange(backlog_, {});
    writing_since_ = Clock::now();
    const bool is_retry = has_failed_;
    lock.unlock();
    outcome = catching([&] { return write(entries, record, !is_needed); });
    if (!outcome && !is_retry)
      log_warning("files: `ferry recover` may need --host: {}", outcome.error().message);
    lock.lock();
    has_failed_ = !outcome;
    if (!outcome) backlog_.insert(backlog_.begin(), entries.begin(), entries.end());
    is_record_written_ &= outcome.has_value();
  }
  writing_since_.reset();
  written_.notify_all();
}

// A holder logs its copy before the commit. If that is not here, it has another $FERRY_HOME or
// cannot write, and without a launcher nothing else would lead a command to this log.
Result<> StoreLog::point_to_holder(const StoreEntry& copy) {
  if (!has_home_of_launch_ || copy.holder == writer_ || copy.stage != StoreStage::live) return {};
  const StoreEntries logged =
      read_store_log(record_path(job_, copy.holder, store_log_extension)).value_or(StoreEntries());
  if (std::ranges::count(logged, copy.copy, &StoreEntry::copy) > 0) return {};
  std::unique_lock lock(mutex_);
  const Record record = record_.value_or(Record());
  lock.unlock();
  const auto holder = protocol::find_node_or_successor(record.nodes, copy.holder);
  if (holder && FERRY_TRY(add_to_launch_note(record, *holder))) has_restored_launch_note_ = true;
  return {};
}

// A node's log outlasts its record, for a command that has not heard of its receipts. The log may
// also list the stores of an earlier agent.
Result<> StoreLog::write(const StoreEntries& entries, const std::optional<Record>& record,
                         bool is_idle) {
  FERRY_TRY(append_store_log(job_, writer_, entries));
  lines_ += entries.size();
  for (const StoreEntry& entry : entries) FERRY_TRY(point_to_holder(entry));
  if (record) FERRY_TRY(write_record(*record, writer_));
  if (tells_of_commit(entries)) compact_if_due();
  if (record) return {};
  if (is_idle && !std::exchange(has_swept_, true)) remove_expired_logs(writer_);
  if (!is_idle || std::ranges::count(entries, writer_, &StoreEntry::holder) == 0) return {};
  StoreTable logged;
  logged.merge(FERRY_TRY(read_store_log(record_path(job_, writer_, store_log_extension))));
  if (!needs_record(logged)) unlink(record_path(job_, writer_, record_extension).c_str());
  return {};
}

}  // namespace ferry::agent::home
