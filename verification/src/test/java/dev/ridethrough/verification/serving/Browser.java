package dev.ridethrough.verification.serving;

import dev.ridethrough.verification.Waits;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.assertj.core.api.Assertions;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, from Debian's packages chromium and chromium-driver. */
final class Browser implements AutoCloseable {
  private static final File DRIVER_FILE = new File("/usr/bin/chromedriver");
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final ChromeDriver driver;

  Browser(String url) {
    ChromeOptions options = new ChromeOptions();
    options.setBinary("/usr/bin/chromium");
    options.addArguments(
        "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1440,1400");
    // The certificate of a secured test cluster is signed by that cluster's own CA.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(DRIVER_FILE).build(), options);
    driver.get(url);
  }

  /** In CI a missing program fails the tests instead of skipping them. */
  static boolean isInstalled() {
    return DRIVER_FILE.canExecute() || System.getenv("CI") != null;
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  /** Reads the text in one step, since the page may replace an element at any time. */
  String getText(String selector) {
    return (String)
        driver.executeScript(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  void waitForText(String selector, String expectedText) {
    Waits.waitUntil(
        "text=%s in %s".formatted(expectedText, selector),
        TIMEOUT,
        () -> getText(selector).contains(expectedText));
  }

  void waitForElement(String selector) {
    Waits.waitUntil("element " + selector, TIMEOUT, () -> countElements(selector) > 0);
  }

  String getUrl() {
    return Objects.requireNonNull(driver.getCurrentUrl());
  }

  WebDriver.Navigation getNavigation() {
    return driver.navigate();
  }

  /** Hides the current page while {@code action} runs. */
  void runInNewTab(String url, Runnable action) {
    String originalTab = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.TAB).get(url);
    action.run();
    driver.close();
    driver.switchTo().window(originalTab);
  }

  void setWidth(int widthPixels) {
    driver.manage().window().setSize(new Dimension(widthPixels, 1400));
  }

  /** Returns whether the element lies horizontally within its card and the viewport. */
  boolean isUnclipped(String selector) {
    return Boolean.TRUE.equals(
        driver.executeScript(
            """
            const element = document.querySelector(arguments[0]);
            const cardRight = element.closest('.card').getBoundingClientRect().right;
            return element.getBoundingClientRect().right <= Math.min(cardRight, innerWidth);
            """,
            selector));
  }

  boolean isScrollable(String selector) {
    return Boolean.TRUE.equals(
        driver.executeScript(
            "const element = document.querySelector(arguments[0]); return element.scrollHeight >"
                + " element.clientHeight",
            selector));
  }

  void runScript(String script) {
    driver.executeScript(script);
  }

  /** Returns uncaught exceptions and violations of the content security policy. */
  List<String> listScriptErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> message.contains("Uncaught") || message.contains("Security Policy"))
        .toList();
  }

  /** Fails the test if the page has had a script error. */
  @Override
  public void close() {
    try {
      Assertions.assertThat(listScriptErrors()).isEmpty();
    } finally {
      driver.quit();
    }
  }
}
