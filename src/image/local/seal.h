// What a first node's own disk says about the files that have left it. Both kinds of mark are small
// files at the top of a root, with names that no walk takes:
//
//     ROOT/.ferry-store-seal-ID      from a job's departure until its return
//          .ferry-store-receipt-ID   from a return until the copy that was kept is dropped
//
// A mark is written only after the files for which it speaks are synced. So a disk that has failed,
// gone back or been replaced lacks it. All these calls block, and none fails: a disk that cannot
// take a mark soon is merely unproven.
#pragma once

#include <optional>

#include "image/local/status.h"

namespace ferry::image::local {

using MarkId = std::uint64_t;

// A directory that keeps its time of modification, if the user may set that.
class TimedDirectory {
 public:
  explicit TimedDirectory(const std::string& path);
  explicit TimedDirectory(Fd opened) : top_(std::move(opened)), status_(status_at(top(), "")) {}

  int top() const { return top_.get(); }
  bool finish_change() const;  // and syncs it

 private:
  Fd top_;
  std::optional<Status> status_;
};

// For marks of any kind.
std::string mark_name(std::string_view kind, MarkId id);
Fd open_own_mark(const std::string& path, int flags);
void remove_mark(const std::string& root, const std::string& name);
std::vector<MarkId> marks_in(const std::string& root, std::string_view kind);

struct Seal {
  bool has_all_files = false;  // the last rank has left, and the disk was synced after that
  std::string doomed_boot;  // in which the node has had a deadline, or has failed its health check
  std::vector<std::uint64_t> mapped_inodes;  // to which ranks that stayed could store, unseen
  Duration renewed{};  // the job's agent had the node until then, by the clock of its files
  // For a launch that does not have the job on record.
  std::uint64_t job = 0;
  std::uint64_t records_id = 0;          // see protocol::KnownRecords
  std::vector<std::string> directories;  // that the job has declared, or begins in
};

MarkId seal_id(std::uint64_t job, const std::string& first_node);
std::string seal_path(const std::string& root, MarkId id);
std::vector<MarkId> seals_in(const std::string& root);
bool write_seal(const std::string& root, MarkId id, const Seal& seal);
void renew_seal(const std::string& root, MarkId id);  // if it is there
std::optional<Seal> read_seal(const std::string& root, MarkId id);
void remove_seal(const std::string& root, MarkId id);

// The disk has had all files of the copy, or their successors, except in the paths `left_out`.
struct DiskReceipt {
  std::vector<std::string> left_out;
  std::string boot_id;  // write_receipt() fills these in
  Duration written{};
};

MarkId receipt_id(const StoredRoot& copy);
bool write_receipt(const std::string& root, MarkId id, DiskReceipt receipt = {});
std::optional<DiskReceipt> read_receipt(const std::string& root, MarkId id);
void remove_receipt(const std::string& root, MarkId id);

// The receipts that were in a root when a group left it. That group's copy has the successors of
// their files, so its store lists them, and a new disk gets them back with that copy.
std::vector<MarkId> receipts_in(const std::string& root);
Result<> note_earlier_receipts(const StoredRoot& copy, const std::vector<MarkId>& ids);
std::vector<MarkId> earlier_receipts(const StoredRoot& copy);

}  // namespace ferry::image::local
