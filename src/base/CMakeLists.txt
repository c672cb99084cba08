find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
neap_part(base USES Boost::headers fmt::fmt spdlog::spdlog xxhash)
