#include "agent/home/returns_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "agent/contact.h"
#include "agent/home/store_log.h"
#include "base/timeouts/home.h"
#include "image/files/file.h"
#include "image/local/status.h"
#include "image/wire.h"
#include "protocol/ledger/entries.h"

namespace ferry::agent::home {
namespace {

namespace fs = std::filesystem;

void add_writer(const Record& record, Record& known) {
  protocol::ledger::take_later_machines(record.nodes, known.nodes);
  std::ranges::copy_if(record.holders, std::back_inserter(known.holders),
                       [&](NodeId node) { return node < known.nodes.size(); });
  std::ranges::copy(record.directories, std::back_inserter(known.directories));
}

StoreEntries unlisted_copies_of(const Record& record) {
  StoreEntries copies;
  for (const NodeId holder : record.holders) {
    copies.push_back({.job = record.job,
                      .holder = record.nodes[holder].name,
                      .stage = StoreStage::live,
                      .was_used = true});
  }
  return copies;
}

std::string job_of_file(const std::string& path) {
  const std::string name = fs::path(path).filename();
  return name.substr(0, name.find('.'));
}

}  // namespace

Result<std::vector<std::string>> list_files(std::optional<JobId> job, std::string_view extension) {
  std::vector<std::string> paths;
  std::error_code error;
  for (fs::directory_iterator entry(records_directory(), error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.ends_with(extension) && (!job || name.starts_with(format_job_id(*job))))
      paths.push_back(entry->path());
  }
  if (!error || error.value() == ENOENT || error.value() == ENOTDIR) return paths;
  return tl::unexpected(Error{
      fmt::format("cannot list {}: {}", records_directory(), error.message()), error.value()});
}

std::vector<Result<Record>> read_records(std::optional<JobId> job) {
  const auto paths = list_files(job, record_extension);
  if (!paths) return {tl::unexpected(paths.error())};
  std::vector<Result<Record>> records;
  std::map<JobId, Record> jobs;
  std::map<JobId, std::set<Duration>> times;
  for (const std::string& path : *paths) {
    Result<Record> record = read_record(path);
    if (record) {
      const auto [known, is_new] = jobs.emplace(record->job, *record);
      if (!is_new) add_writer(*record, known->second);
      const auto status = image::local::status_at(AT_FDCWD, path);
      times[record->job].insert(status ? status->times.modified : Duration::max());
    } else if (!image::is_missing(record)) {
      records.push_back(std::move(record));
    }
  }
  for (auto& [id, record] : jobs) records.emplace_back(std::move(record));
  std::ranges::stable_sort(records, std::greater(), [&](const Result<Record>& record) {
    return record ? *times.at(record->job).begin() : Duration::max();
  });
  return records;
}

Result<StoreTable> read_stores(std::optional<JobId> job) {
  StoreEntries entries;
  for (const Result<Record>& record : read_records(job)) {
    if (record) std::ranges::move(unlisted_copies_of(*record), std::back_inserter(entries));
  }
  for (const std::string& path : FERRY_TRY(list_files(job, store_log_extension))) {
    Result<StoreEntries> logged = read_store_log(path);
    if (!image::is_missing(logged))
      std::ranges::move(FERRY_TRY(std::move(logged)), std::back_inserter(entries));
  }
  StoreTable table;
  table.merge(entries);
  return table;
}

Result<std::set<JobId>> find_jobs_away_from(const std::string& node) {
  std::set<JobId> jobs;
  for (const std::string& path : FERRY_TRY(list_files({}, '.' + node + store_log_extension))) {
    for (const StoreEntry& entry : read_store_log(path).value_or(StoreEntries())) {
      if (entry.first_node == node) jobs.insert(entry.job);
    }
  }
  return jobs;
}

// The records go before the logs, since a part of the logs would show stores as open again.
Result<> update_records(JobId job, const StoreEntries& learned, NodeLogs node_logs) {
  StoreTable table = FERRY_TRY(read_stores(job));
  StoreEntries own = learned;
  std::erase_if(own, [&](const StoreEntry& entry) { return entry.job != job; });
  const StoreEntries news = table.merge(own);
  if (!table.open().empty()) return append_store_log(job, command_writer, news);
  std::vector<std::string> staying;
  if (node_logs == NodeLogs::stay) staying = FERRY_TRY(list_files(job, store_log_extension));
  std::erase(staying, record_path(job, command_writer, store_log_extension));
  for (const std::string& path : staying) FERRY_TRY(append_to_log(path, table.all()));
  for (const char* extension : {record_extension, ""}) {
    for (const std::string& path : FERRY_TRY(list_files(job, extension))) {
      if (std::ranges::count(staying, path) == 0) unlink(path.c_str());
    }
  }
  return {};
}

std::string spent_names_prefix(const std::string& node) {
  return fmt::format("{}/spent/{:016x}", ferry_home(), image::digest_of(as_bytes(node)));
}

void remove_expired_logs(const std::string& writer, std::string_view extension) {
  const auto paths = list_files({}, extension).value_or(std::vector<std::string>());
  std::set<std::string> open_jobs;
  for (const std::string& path : paths) {
    if (path.ends_with(record_extension)) open_jobs.insert(job_of_file(path));
  }
  for (const std::string& path : paths) {
    if (open_jobs.contains(job_of_file(path)) || path.find('.' + writer + '.') == std::string::npos)
      continue;
    const auto status = image::local::status_at(AT_FDCWD, path);
    if (status && status->times.modified < unix_time() - timeouts::home_log_expiry)
      unlink(path.c_str());
  }
}

}  // namespace ferry::agent::home
