// The roots of one store that have the same first node, on their way to their real names. All these
// calls block.
#pragma once

#include "base/stream.h"
#include "image/home/update.h"
#include "image/local/store.h"

namespace ferry::image::home {

struct SurveyedRoot {
  local::StoredRoot stored;
  Versions versions;
  bool has_changes = false;
  bool outdates_files = false;   // some change is to a name that the first node had
  bool is_settled = false;       // its files have had their real names on this node
  std::string lost_file;         // one of those that have left the copy since its ranks ended
  std::string overwritten_file;  // one that has been written under its name here since, by a link
  std::vector<local::MarkId> earlier_receipts;
};
using Parcel = std::vector<SurveyedRoot>;

// Leaves out the roots that have never had a file. No rank may be running. A taken decoy that does
// not count as damage counts as a lost file.
Result<Parcel> survey(const std::vector<local::StoredRoot>& roots, local::Decoys decoys);

// Meets Recipient::receive().
Result<> send(const Parcel& parcel, Stream& stream);

// Gives files their real names on this node. One thread at a time may use it.
class Recipient {
 public:
  struct Address {
    std::uint64_t job = 0;
    std::string first_node;
    Tenure tenure;
    std::string history_prefix;  // see history_path(); empty if the group has no other copy
    // Likewise, for what one job brings home while another is away from the same first node.
    std::string news_prefix;  // this job's
    // Of the jobs that are away from that node, which this one is or has replaced.
    std::function<std::vector<std::string>(const std::string& node)> find_others_news_prefixes;
    // Likewise, for what has come home to a node that may yet give another node's files their
    // names.
    std::string output_prefix;
    std::function<bool()> holds_others_files;
    // Likewise, for what has got its name here for a first node that several jobs have lost.
    std::string settled_prefix;  // this job's
    std::function<std::vector<std::string>()> find_others_settled_prefixes;
    std::function<bool(const std::string& root, const FileStates&)> clashes_with_running_job;
    std::string spent_prefix;  // see heirs.h
    // Blocks. No other job delivers that root to this successor while the result is open.
    std::function<Fd(const std::string& root)> take_turn;
    std::string self;          // this node's name
    bool keeps_store = false;  // for a silent first node, after take() has given the names here
  };
  using Plans = std::map<std::string, Plan>;  // by root; all carried out and durable

  // `at_point` is told when the files are staged, and after each step; see agent/hold_point.h.
  explicit Recipient(std::function<void(std::string_view)> at_point)
      : at_point_(std::move(at_point)) {}

  Result<Plans> receive(const Address& address, Stream& stream);
  Result<Plans> take(const Address& address, const Parcel& parcel);  // from a store on this node

  void forget(std::uint64_t job) { histories_.erase(job), own_output_.erase(job); }

 private:
  Result<Plan> update_with_history(const Address& address, const local::Record& record,
                                   const Versions& versions, const Supply& supply);
  Result<Plan> update_root(const Address& address, const local::Record& record,
                           const Versions& versions, const Supply& supply);

  std::function<void(std::string_view)> at_point_;
  // By job, and then by first node and root.
  std::map<std::uint64_t, std::map<std::pair<std::string, std::string>, History>> histories_;
  std::map<std::uint64_t, std::map<std::string, FileStates>> own_output_;  // by job and root
};

}  // namespace ferry::image::home
