// $FERRY_HOME/returns/ID.WRITER.stores: what one node, or the commands, know about a job's stores.
// Each line is an entry. Lines are appended, and now and then the writer drops those of spent
// copies. The logs of all writers make one StoreTable.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "agent/home/record.h"

namespace ferry::agent::home {

constexpr const char* command_writer = "launcher";

// These block.
Result<StoreEntries> read_store_log(const std::string& path);
Result<> append_store_log(JobId job, const std::string& writer, const StoreEntries& entries);
Result<> append_to_log(const std::string& path, const StoreEntries& entries);

// Keeps one writer's log, and its record for as long as that is needed. Any thread may use it. A
// thread of its own does the writing, since a file server that hangs must not cost a drain.
class StoreLog : public std::enable_shared_from_this<StoreLog> {
 public:
  StoreLog(JobId job, std::string writer) : job_(job), writer_(std::move(writer)) {}

  JobId job() const { return job_; }
  const std::string& writer() const { return writer_; }

  void describe_job(const protocol::JobSpec& spec);  // again when a machine has been replaced
  void note(const StoreEntries& entries);   // even without any, it repeats a write that has failed
  void learn(const StoreEntries& entries);  // those that are in some log already

  // This writer has the $FERRY_HOME of the launch, where commands must learn of each holder.
  void note_home_of_launch() { has_home_of_launch_ = true; }
  bool has_restored_launch_note() const { return has_restored_launch_note_; }

  // Waits until what has been noted is on the disk, unless that disk fails or hangs.
  void flush();
  bool is_written() const;  // the record, and all that has been noted

  template <class Query>
  auto ask(Query query) const {
    const std::scoped_lock lock(mutex_);
    return std::invoke(query, table_);
  }
  StoreEntry latest(const StoreEntry& entry) const {
    return ask([&](const StoreTable& table) { return table.latest(entry); });
  }

 private:
  bool needs_record(const StoreTable& table) const;
  void start_writing();
  void write_backlog();
  Result<> write(const StoreEntries& entries, const std::optional<Record>& record, bool is_idle);
  Result<> point_to_holder(const StoreEntry& copy);
  void forget_if_due();
  void compact_if_due();

  const JobId job_;
  const std::string writer_;
  std::atomic<bool> has_home_of_launch_ = false;
  std::atomic<bool> has_restored_launch_note_ = false;
  bool has_swept_ = false;  // only the writing thread uses it
  std::size_t lines_ = 0;   // likewise: in the log, as far as this writer has put them there
  std::size_t lines_after_compaction_ = 0;
  mutable std::mutex mutex_;  // for all below
  std::condition_variable written_;
  StoreTable table_;
  std::size_t size_after_forgetting_ = 0;
  std::set<std::uint64_t> noted_copies_;  // since then; a report may repeat a spent one for good
  StoreEntries backlog_;  // a few lines for each store, so no longer than the table in proportion
  std::optional<Record> record_;
  bool is_record_written_ = false;
  bool has_failed_ = false;  // the last write
  std::optional<Instant> writing_since_;
};

}  // namespace ferry::agent::home
