// Makes a TreeReceiver's directory equal to a walked tree. Each pass sends only what has changed
// since the last: a renamed file is linked, and of a changed one only the changed blocks are sent.
#pragma once

#include <unordered_map>

#include "base/stream.h"
#include "image/local/blocks.h"
#include "image/local/parted.h"
#include "image/local/steps.h"
#include "image/local/walk.h"
#include "image/local/writers.h"

namespace ferry::image::local {

class TreeSender {
 public:
  struct Options {
    std::string root;        // for messages
    Duration job_started{};  // an older file may lose metadata with only a warning
    AcceptedLosses accepted;
    std::optional<Originals> originals;  // none if the files are themselves the originals
  };

  // `top` must outlast this.
  TreeSender(int top, Options options);

  // After an error, no further pass is possible. Once `cut` asks for it, the pass leaves the
  // contents that it has not sent to the next one.
  Result<> send(Stream& stream, Tree tree, const Writers& writers, std::stop_token cut = {});

  // A later wave's pass looks only at that wave's files, since the receiver may have changed any
  // other. `walk` is called if one of them has lost a name. There is none if nothing needs a look.
  struct LaterPass {
    Tree tree;
    std::set<FileId> files;
    std::uint64_t growth_bytes = 0;
  };
  Result<std::optional<LaterPass>> plan_again(const WaveFiles& files,
                                              const std::function<Result<Tree>()>& walk) const;
  Result<> send_again(Stream& stream, LaterPass pass);

  TreeSender duplicate_state() const;  // with which to go on if the receiver drops the next pass

  bool has_sent(const std::string& path) const;
  std::vector<Version> sent_versions() const;  // of all that the receiver has
  Ledger news_of_last_pass(const Ledger& before) const { return before.news_from(came_, gone_); }
  std::uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  class Pass;

  // An inode number may be used again. A regular file's copy then serves all the same, since its
  // blocks are compared.
  struct Key {
    FileId id;
    std::uint64_t kind = 0;  // a digest of the type, and of a symbolic link's target

    bool operator==(const Key&) const = default;
  };
  struct KeyHash {
    std::size_t operator()(const Key& key) const { return hash_of(key.id); }
  };

  // Anything but a directory, as the receiver has it.
  struct SentFile {
    Status status;
    bool shows_changes = false;  // see Writers
    BlockDigests blocks;
    std::uint64_t attributes_digest = 0;
    std::uint64_t pass = 0;  // the last that found it
  };

  void add_sent_versions(const Directory& directory, const Entry& entry,
                         std::vector<Version>& versions) const;
  void index_directories();
  static Key key_of(const Entry& entry);
  static std::uint64_t contents_digest(const Entry& entry, const SentFile& sent);

  const std::set<FileId>* only_ = nullptr;  // within send_again()
  std::vector<Version> came_;               // in the last pass
  std::vector<Version> gone_;
  int top_;
  Options options_;
  bool has_true_times_;
  Tree tree_;                                                           // as the receiver has it
  std::unordered_map<std::string_view, const Directory*> directories_;  // of `tree_`
  std::unordered_map<Key, SentFile, KeyHash> files_;
  Duration
      walked_{};  // before the last walk; a time of change from then on may hide a second change
  std::uint64_t passes_ = 0;
  std::uint64_t copies_apart_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

bool is_in_memory(int descriptor);

// Whether a store through a new mapping is sure to set a file's times. On a tmpfs it is not, and an
// overlay may lie on one.
bool has_true_times(int descriptor);

}  // namespace ferry::image::local
