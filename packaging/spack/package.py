"""Copy this into a Spack repository as packages/ferry/package.py. Then, in ferry's source directory:

    spack dev-build ferry@0.5.0 target=x86_64

The plain target lets ranks move between nodes with different CPUs.
"""

from spack.package import *

try:
    from spack_repo.builtin.build_systems.cmake import CMakePackage
except ImportError:
    pass  # before Spack 1.0 it came from spack.package


class Ferry(CMakePackage):
    """Moves ranks of a running, unmodified MPI job to other machines."""

    has_code = False  # there is no archive to fetch: it is built from a checkout

    version("0.5.0")

    requires("platform=linux target=x86_64:")
    conflicts("%gcc@:11", msg="ferry needs C++20 as GCC 12 has it")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type="build")
    depends_on("python@3.8:", type="build")

    depends_on("asio@1.22:")
    depends_on("cli11@2.1:")
    depends_on("fmt@9")
    depends_on("libfabric")
    depends_on("rdma-core", type="build")
    depends_on("nlohmann-json")
    depends_on("openmpi@4.1")
    depends_on("libgcrypt")
    depends_on("openssl@3:")
    depends_on("pmix")
    depends_on("spdlog@1.10:1.11")
    depends_on("tl-expected")
    depends_on("xxhash")
    depends_on("libseccomp")
    depends_on("zstd")
    depends_on("zydis@4")

    def cmake_args(self):
        # ccache cannot see the flags that Spack's compiler wrappers add.
        off = "FERRY_BUILD_EXAMPLES", "FERRY_BUILD_TESTS", "CCACHE"
        return [self.define(name, False) for name in off]
