package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The demo, from a release archive that is unpacked outside the checkout. */
class DemoIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static @TempDir Path releaseDirectory;
  private static Path launcher;

  @BeforeAll
  static void installRelease() {
    launcher = unpackRelease(releaseDirectory.resolve("release with spaces"));
  }

  @Test
  void archiveHasTheChangelogWithTheUpgradeSteps() {
    assertThat(launcher.getParent().resolveSibling("CHANGELOG.md"))
        .content()
        .contains("To upgrade");
  }

  @Test
  void printsExactResultsAndStopsAfterItsDuration(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("demo.out");
    try (PortRange ports = PortRange.reserveRange()) {
      Process demo = startDemo(output, ports, "--duration=16s");
      List<ProcessHandle> nodes;
      try {
        ApiClient gateway =
            new ApiClient(URI.create(waitForOutput(demo, output, "Dashboard: (\\S+)/")));
        nodes = demo.descendants().toList();
        gateway.sendGet("/").requireStatus(200);
        assertThat(gateway.getJobStatus("gridwell").required("definition").asString())
            .isEqualTo(
                TestFiles.readText(
                    Commands.findRepositoryRoot().resolve("examples/gridwell.yaml")));
        assertThat(demo.waitFor(TIMEOUT)).isTrue();
      } finally {
        demo.destroy();
      }
      assertThat(demo.exitValue()).isZero();
      assertThat(TestFiles.readText(output))
          .containsPattern("feeder_load_10s +window ending \\S+ +exact +[1-9]")
          .doesNotContain("Killed");
      assertThat(nodes).isNotEmpty().noneMatch(ProcessHandle::isAlive);
      assertThat(Path.of(waitForOutput(demo, output, "Data and logs: (.+)"))).doesNotExist();
    }
  }

  @Test
  void showsResultsThroughRackLossAndCleansUp(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("demo.out");
    try (PortRange ports = PortRange.reserveRange()) {
      Process demo = startDemo(output, ports, "--kill-rack-every=30s");
      List<ProcessHandle> nodes;
      try {
        URI dashboardUrl = URI.create(waitForOutput(demo, output, "Dashboard: (\\S+)/"));
        new ApiClient(dashboardUrl).sendGet("/v1/jobs/gridwell").requireStatus(200);
        waitForOutput(demo, output, "(limits replay)");
        String window =
            waitForOutput(
                demo, output, "(?s)Killed rack-1.*?(top20_30s +window ending \\S+) +approximate");
        waitForOutput(demo, output, Pattern.quote(window) + " +(exact)");
        waitForOutput(demo, output, "(Restarted) rack-1");
        nodes = demo.descendants().toList();
      } finally {
        demo.destroy();
        assertThat(demo.waitFor(TIMEOUT)).isTrue();
      }
      assertThat(nodes).isNotEmpty().noneMatch(ProcessHandle::isAlive);
      assertThat(Path.of(waitForOutput(demo, output, "Data and logs: (.+)"))).doesNotExist();
    }
  }

  private static Process startDemo(Path output, PortRange ports, String option) throws IOException {
    return new ProcessBuilder(
            launcher.toString(),
            "demo",
            option,
            "--rate=5000",
            "--base-port=" + ports.getBasePort())
        .directory(output.getParent().toFile())
        .redirectErrorStream(true)
        .redirectOutput(output.toFile())
        .start();
  }

  /** Returns the path of the archive's launcher. */
  private static Path unpackRelease(Path directory) {
    String script = Commands.findRepositoryRoot().resolve("tools/release").toString();
    String archive = Commands.runChecked(script, directory.toString()).stdout().strip();
    Commands.runChecked("tar", "-xzf", archive, "-C", directory.toString(), "--strip-components=1");
    return directory.resolve("bin/ridethrough");
  }

  /** Returns the first group of the first match. */
  private static String waitForOutput(Process demo, Path output, String regex) {
    Pattern pattern = Pattern.compile(regex);
    Waits.pollCondition(
        TIMEOUT, () -> !demo.isAlive() || pattern.matcher(TestFiles.readText(output)).find());
    String text = TestFiles.readText(output);
    Matcher matcher = pattern.matcher(text);
    assertThat(matcher.find()).as("a match of %s in:%n%s", regex, text).isTrue();
    return matcher.group(1);
  }
}
