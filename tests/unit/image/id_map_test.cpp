#include "image/file_ids/id_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace ferry::image {
namespace {

// Hosts with a disk each and one shared file system. All give out the lowest free inode number, and
// number their devices alike but for a swap, so real ids collide as often as they can.
class Site {
 public:
  explicit Site(unsigned seed) : random_(seed) {}

  void create_file() {
    const bool shared = random_() % 2 == 0;
    File file{shared, allocate(shared ? shared_disk : host_)};
    file.first = map_.to_virtual(real_id(file));
    files_.push_back(file);
  }

  void remove_file() {
    if (files_.empty()) return;
    const auto file = files_.begin() + static_cast<long>(random_() % files_.size());
    used_[file->shared ? shared_disk : host_].erase(file->inode);
    files_.erase(file);
  }

  // A shared file that is closed is not listed. One that has lost its name travels.
  void move() {
    const int source = std::exchange(host_, static_cast<int>((host_ + 1 + random_() % 2) % 3));
    const FileId root{device(source, true), root_inode};
    std::vector<IdPair> pairs{
        {map_.to_virtual(root), root, {device(host_, true), root_inode}, true}};
    for (File& file : files_) {
      if (file.shared && random_() % 8 != 0) continue;
      const FileId at_source{device(source, file.shared), file.inode};
      used_[file.shared ? shared_disk : source].erase(file.inode);
      file.shared = false;
      file.inode = allocate(host_);
      pairs.push_back({map_.to_virtual(at_source), at_source, real_id(file)});
    }
    map_ = map_after_move(map_, pairs);
  }

  void check() const {
    std::set<FileId> ids;
    for (const File& file : files_) {
      ASSERT_EQ(map_.to_virtual(real_id(file)), file.first);
      ASSERT_TRUE(ids.insert(file.first).second);
    }
  }

  const IdMap& map() const { return map_; }

 private:
  static constexpr int shared_disk = -1;
  static constexpr std::uint64_t root_inode = 1;

  struct File {
    bool shared = false;
    std::uint64_t inode = 0;
    FileId first;
  };

  static std::uint64_t device(int host, bool shared) { return 40 + (host + (shared ? 1 : 0)) % 2; }
  FileId real_id(const File& file) const { return {device(host_, file.shared), file.inode}; }

  std::uint64_t allocate(int disk) {
    std::uint64_t inode = root_inode + 1;
    while (!used_[disk].insert(inode).second) ++inode;
    return inode;
  }

  std::mt19937 random_;
  int host_ = 0;
  std::map<int, std::set<std::uint64_t>> used_;
  std::vector<File> files_;
  IdMap map_;
};

TEST(IdMap, FilesKeepDistinctIdsThroughMovesAndInodeReuse) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    Site site(seed);
    for (int i = 0; i < 20; ++i) site.create_file();
    for (int moves = 0; moves < 200; ++moves) {
      site.move();
      for (int i = 0; i < 4; ++i) site.remove_file();
      for (int i = 0; i < 4; ++i) site.create_file();
      ASSERT_NO_FATAL_FAILURE(site.check()) << "seed " << seed << ", move " << moves;
    }
    EXPECT_LT(site.map().files.size(), 500) << "the table grows with each move";
  }
}

TEST(IdMap, ANewFileSystemDoesNotPassForAnEarlierOne) {
  const FileId file{40, 2};
  EXPECT_EQ(IdMap().to_virtual(file), file);
  EXPECT_NE(map_after_move({}, {}).to_virtual(file), file);
}

}  // namespace
}  // namespace ferry::image
