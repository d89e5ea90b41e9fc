// Topic::home: bringing the local files of a job's groups back to their first nodes.
//
// A holder is a node with a store. When the job ends it offers each store to the group's first
// node, by itself. The launcher, or `ferry recover`, then asks each holder that has a store left or
// something to tell, and finds out what has become of the first nodes that were not reached.
//
//     command            holder                  first node
//        |------ Gather --->|                         |
//        |                  |-------- Bring --------->|
//        |                  |<------- Ticket ---------|
//        |                  |=== lists and files ====>|   on a stream; staged, synced, renamed
//        |                  |<------- Applied --------|   the files are durable
//        |<---- Gathered ---|  the store is removed   |
//
// A holder that was cut off or paused cannot know whether its store has a successor, or has been
// given up. So a first node that no longer serves the job takes a store only on a command's word.
//
// Every step may be repeated, because files are compared by their contents.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <variant>

#include "base/bytes.h"
#include "base/disk_copy.h"
#include "protocol/home/store_entry.h"
#include "protocol/job_spec.h"

namespace ferry::protocol::home {

using Permit = std::array<std::byte, 32>;

// A summary names at most this many files of each kind, and counts all.
constexpr std::size_t named_files_max = 20;

// A name for which there were two versions.
struct Conflict {
  enum class Kind : std::uint8_t {
    job_beside,   // the node's version stays, and the job's has the other name
    node_beside,  // the job's version has the name, and the node's older one has the other name
    not_removed,  // the job has removed the file, and the node has changed it
    saved,     // the directory has files that were written during the job, and removed on the node
    renamed,   // on the node, to the other path, and the job has gone on under the first
    restored,  // among the missing files that are back, and may have been removed on purpose
    left_in_store,  // among those for which the node has no room, or the user no right there
    disk_fails,     // that of this root, in which nothing is outdated; `other_path` says how
    given_back,     // among the names that the files had had on their holder, which is `other_path`
    link_is_behind,  // a link to an early copy of `other_path`, which lacks the job's later write
  };
  Kind kind = Kind::job_beside;
  std::string path;
  std::string other_path;
};

// The directory in which a node had the files of one root, when it was last known to have them.
struct Whereabouts {
  std::string root;
  std::uint64_t inode = 0;
  Duration born{};
  Duration since{};     // a Unix time
  std::string boot_id;  // empty if the disk has taken a receipt, which tells more

  bool has_receipt() const { return boot_id.empty(); }
};

// How the disk of a first node says that it has one root of a copy; see image/local/seal.h.
struct RootReceipt {
  std::string root;
  std::uint64_t id = 0;
  std::vector<std::uint64_t> earlier;  // of the kept copies whose files this one has taken over
  std::vector<std::string> left_out;   // of the root, by this copy
};

struct ReceiptOrder {
  std::vector<RootReceipt> roots;  // none if the files go to a node that only stands in
  bool keeps_copy = false;         // the holder, whatever the answer
  bool drops_copy = false;         // even if the first node is at risk
  bool is_at_risk = false;         // the first node fills this in

  bool keeps_copy_if(bool at_risk) const { return keeps_copy || (at_risk && !drops_copy); }
};

// The job's --health-command, for a first node whose agent does not know the job.
struct HealthCheck {
  std::string command;
  std::string directory;
  std::string job_name;
};

// What one store has done to a node's files. This and Outcome are also kept on disks, by position.
struct Summary {
  std::uint64_t written = 0;
  std::uint64_t removed = 0;
  std::vector<std::string> paths;  // the highest of those that were written
  std::uint64_t path_count = 0;
  std::vector<Conflict> conflicts;
  std::uint64_t conflict_count = 0;
  bool has_other_in_place = false;          // a version that is not the job's keeps a name
  bool needs_store = false;                 // the node has not taken all of it
  std::vector<std::string> unproven_roots;  // for which this is no receipt
  bool is_at_risk = false;                  // the node may soon lose its disks
  bool has_lost_files = false;              // the answer to Bring::traces
  std::vector<std::string> written_again;   // likewise: those of Traces::removed
  std::string emptied_root;                 // likewise: a boot or the user has taken all it had
  std::vector<Whereabouts> whereabouts;
};

// The reason of an outcome that is deferred for Gather::awaits_own_files.
constexpr std::string_view own_files_are_away = "has yet to get its own files back";

struct Outcome {
  enum class Kind : std::uint8_t {
    waiting,   // the store has not been offered, or its first node's agent was not reached
    failed,    // the store stays
    missing,   // the store is on record, and not on the disk
    lost,      // likewise, and it is taken off the record
    returned,  // its changes are on the first node
    settled,   // its files have their real names at the holder
    in_doubt,  // it is kept, and its first node's files may have been removed on purpose
  };
  Kind kind = Kind::waiting;
  JobId job = 0;
  std::string first_node;           // empty if the store cannot be read
  std::string reason;               // why it waits or has failed
  std::vector<std::string> copies;  // the store's directories, while it stays
  Summary summary;
  bool keeps_store = false;  // although it is settled, since the first node is only silent
  std::string successor;     // the machine that has replaced the first node, and has got its files
  std::string refuge;    // where its files have their names, if it is settled and not on the holder
  Duration left_home{};  // the Unix time at which its files left the first node
  bool is_deferred = false;      // it counts as settled, but a running job has its files' names
  bool is_needed_again = false;  // it was kept, and must be delivered once more

  bool is_done() const { return kind == Kind::returned || kind == Kind::settled; }
  bool is_undelivered() const { return kind == Kind::waiting || kind == Kind::failed; }
};

// The node whose place the first node had when the files left it. That machine may have been
// replaced since, and have taken another place.
template <class Nodes>
std::optional<NodeId> find_home(const Nodes& nodes, const Outcome& outcome) {
  std::optional<NodeId> home = find_node_or_successor(nodes, outcome.first_node);
  Duration first_end = Duration::max();
  for (NodeId node = 0; node < nodes.size(); ++node) {
    for (const auto& [name, until] : nodes[node].former) {
      if (name != outcome.first_node || until < outcome.left_home || until >= first_end) continue;
      home = node;
      first_end = until;
    }
  }
  return home;
}

struct FirstNode {
  enum class State : std::uint8_t {
    serving,   // an agent listens at the address
    no_agent,  // the node is up, so it may have outdated copies
    silent,    // it may be gone, or only cut off
    gone,
  };
  std::string name;
  State state = State::serving;
  Address address;
  std::string reason;                 // why it has no agent
  std::vector<FormerMachine> former;  // whose files it takes too
};

// The caller's first message. Only Refused answers it.
struct Hello {
  Permit permit{};   // for an agent that has not served the caller's job, nor was started for it
  std::string node;  // the name of the node that is called
  bool is_early = false;  // see Bring::early_root; the callee may leave at any time
};

// For the files that a copy lacks, before a node is given up. Gathered::old_files names some.
struct Look {
  struct Node {
    std::string name;
    DiskCopy copy;
  };
  std::vector<Node> copies;
  Bytes callers_disks;  // an image::local::Disks
  DeclaredDirectories declared;
  std::string working_directory;
  std::string log_directory;
};

// Answered by Gathered or Refused. The holder works only on the stores whose first node is listed,
// so an empty list is a mere question.
struct Gather {
  std::optional<JobId> job;  // whose stores; without it, those of all jobs that have ended
  std::vector<FirstNode> first_nodes;
  // For an agent that must search its disks: directories that the job has declared or worked in.
  std::vector<std::string> directories;
  std::vector<StoreEntry> stores;       // what the command has on record for this node
  std::vector<JobId> running_jobs;      // whose stores are left alone
  std::vector<std::string> gone_nodes;  // as the user has said
  bool drops_copies = false;
  // The node that takes a gone node's files, if later jobs would not find them on the holder.
  std::optional<FirstNode> refuge;
  std::string record_trouble;  // why no receipt can be put on record, so that all stores must stay
  std::vector<std::string> heirs;  // spares that take a gone node's place if they get its files
  Duration allocation_began{};     // that of the heirs; a Unix time, or zero
  bool precedes_launcher = false;  // which must still hear of the outcomes
  bool awaits_own_files = false;   // the holder, whose names no other node's files may take yet
  std::vector<StoreEntry>
      awaiting_seals;              // stores of which a first node says whether it needs them
  std::vector<OldFile> old_files;  // that the node is asked for
  std::string outdated_root;       // if it is to set those aside, with the job's early copies there
  HealthCheck health_check;
  Look look;
  std::vector<std::string> own_places;  // nodes on which ranks began, for an agent that cannot know

  bool covers(JobId other) const {
    return job ? other == *job : std::ranges::count(running_jobs, other) == 0;
  }
  bool is_gone(const std::string& node) const { return std::ranges::count(gone_nodes, node) > 0; }
  bool is_heir(const std::string& node) const { return std::ranges::count(heirs, node) > 0; }
};
struct Gathered {
  std::vector<Outcome> outcomes;
  std::vector<StoreEntry> stores;      // what the node has on record now
  std::vector<NodeSpec> machines;      // the job's nodes, if it has its own record of them
  std::vector<std::string> old_files;  // those of the Gather's that it may have
};

// What to look for on a first node that later jobs have been free to use. All paths are absolute.
struct Traces {
  struct File {
    std::string path;
    Duration modified{};
    std::uint64_t size = 0;
  };
  struct Original {  // as it was when the files left
    std::string path;
    std::uint64_t inode = 0;
    Duration born{};
    Duration changed{};
    Duration modified{};
  };
  std::vector<File> files;
  std::vector<Original> directories;
  std::vector<Original> removed;  // by the group
  std::vector<Whereabouts> whereabouts;
  std::vector<RootReceipt> receipts;
};

// Answered by Ticket and then Applied, or by Refused.
struct Bring {
  JobId job = 0;
  bool is_only_copy = false;     // of its group, so the first node need not remember it for another
  std::string gone_node;         // whose files these are, if the callee is only their refuge
  std::optional<Traces> traces;  // makes it a mere question, which gets no Ticket
  bool is_unasked = false;       // no command has held the store against the record
  bool is_for_heir = false;      // see Gather::heirs
  std::vector<std::string> directories;  // the Gather's, for an heir
  Duration allocation_began{};           // likewise
  std::vector<RankEpoch> ranks;  // of the copy, if this is all of it and the holder would keep none
  ReceiptOrder receipts;
  HealthCheck health_check;  // the Gather's
  std::string early_root;    // if the job runs, and these are early copies of files in that root
};
struct Ticket {
  std::uint64_t number = 0;  // of the stream
};
struct Applied {
  Summary summary;
};

struct Refused {
  std::string reason;
  bool needs_command = false;  // only since the Bring was unasked
};
// Answered by Gathered, once the holder has no store that waits for the launcher.
struct AwaitReturn {};
struct Beat {};  // both ends of a connection send it, for as long as they need each other

using Message =
    std::variant<Beat, Hello, Gather, Gathered, Bring, Ticket, Applied, Refused, AwaitReturn>;

}  // namespace ferry::protocol::home
