// Takes a plan's steps on a node's real files. All these calls block.
#pragma once

#include "image/home/plan.h"
#include "image/home/staging.h"

namespace ferry::image::home {

class Applier {
 public:
  explicit Applier(const RealFiles& real) : real_(real) {}

  // Where the group's files are, on the root's file system. Outside `staging`, they stay whole.
  Result<> use_files_in(const std::string& directory, const Staging& staging);

  // A step that fails bars only the later ones on its names, and on those below them.
  void take(const Step& step);

  // Gives the first error. It is transient if a file has changed since the plan was made.
  Result<> finish();

 private:
  bool is_barred(const std::string& path) const;
  Result<> try_step(const Step& step);
  Result<> check_as_seen(const Step& step) const;
  Result<> check_source(const Step& step) const;
  Result<> make_directory(const Step& step) const;
  Result<> remove(const Step& step) const;
  Result<> rename(const Step& step) const;
  Result<> copy(const Step& step) const;
  Result<> link(const Step& step) const;
  Result<> give_name(int file, const Step& step, int spare_directory) const;
  bool unlink(const std::string& path, int flags = 0) const;
  Result<> copy_to(int source, const Step& step, const std::string& path) const;
  Result<> put(const Step& step);
  Result<> rewrite(const Step& step) const;
  Result<> set_properties(const std::string& path, const Properties& properties) const;
  Result<> check(bool has_worked, const char* verb, const std::string& path) const;

  const RealFiles& real_;
  Fd staging_;
  Fd files_;
  std::string staged_;  // the directory of staged files, or of those of own_copies.h
  bool are_files_staged_ = false;
  std::map<std::string, Properties> last_;       // what would bar other steps, or be undone by them
  std::map<std::uint64_t, std::string> copied_;  // the first name, by the inode of the source
  std::set<std::string> failed_;
  Result<> outcome_;
};

}  // namespace ferry::image::home
