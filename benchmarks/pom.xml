<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ridethrough</groupId>
    <artifactId>ridethrough</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>ridethrough-benchmarks</artifactId>
  <description>Benchmark scenarios.</description>

  <dependencies>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-formats</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-verification</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
