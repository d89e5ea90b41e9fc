// The device and inode numbers that a rank knows, which ferry's library keeps the same on every
// host.

#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/each_process.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

class FileIdsSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  // The first process that has the library lists the files that all know.
  Result<> capture(const Inspection& found) override {
    const FileList* files = &found.files;
    for (std::size_t i = 0; i < found.processes.size(); ++i) {
      Image& each = rank().image->processes.at(i);
      const RemoteMemory& memory = rank().freezer.tree().process(each).memory();
      each.known_files = FERRY_TRY(found.processes[i].member.explain(
          capture_known_files(rank().process, memory, each.resources.working_directory, files)));
      if (each.known_files) files = nullptr;
    }
    return {};
  }

  Result<Bytes> save(Streams, TreeImage& unsent) override {
    return save_each(unsent, &Image::known_files);
  }
};

class FileIdsDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    return load_each(section, rank().image, &Image::known_files);
  }

  Result<> restore() override {
    ids_ = FERRY_TRY(
        restore_file_ids(*rank().process, memories(), *rank().files, rank().group, rank().image));
    return {};
  }

  // The rules were made from the files that the rebuilt processes have, and the kernel holds none.
  Result<> verify() override { return {}; }

  Result<> activate(const LockNews&) override {
    if (!rank().mount_local_copy) return {};
    return add_rules_of_companions(*rank().process, memories(), rank().image, std::move(ids_));
  }

 private:
  std::vector<const RemoteMemory*> memories() const {
    std::vector<const RemoteMemory*> all;
    all.reserve(rank().image.processes.size());
    for (const Image& each : rank().image.processes)
      all.push_back(&rank().tree.process(each).memory());
    return all;
  }

  RestoredIds ids_;
};

}  // namespace

StatePart file_ids_part() {
  return make_part<FileIdsSource, FileIdsDestination>("file-ids");
}

}  // namespace ferry::image
